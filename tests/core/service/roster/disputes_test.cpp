#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/service/roster/introduction.h"
#include "core/support/memory_disk.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId gate{7};
constexpr UnitIdentity one{0, InstallationNonce{11}};
constexpr UnitIdentity other{0, InstallationNonce{12}};

struct Unit {
    explicit Unit(NodeId own = NodeId{1}, Role own_role = Role::console) : id(own), role(own_role) { boot(); }

    void boot() {
        disk.sync(writes);
        gossip = {};
        disputes.emplace([this](NodeId) { return generation; }, gossip, disk.records, &writes);
        introduction.emplace(id, role, *disputes, gossip, disk.records, writes,
                             Seed{static_cast<std::uint64_t>(id)});
    }

    // A second passes. True if it would call a census.
    bool step(LogIndex entries = 0) {
        now += 1s;
        tip += entries;
        return introduction->look(now, time(), {one, is_in_touch, false, tip});
    }

    void hear_all_of(const Unit& neighbour) {
        for (const auto& [key, notice] : neighbour.gossip.notices()) {
            disputes->hear(notice);
            introduction->hear(time(), notice);
        }
    }

    [[nodiscard]] Stamp time() const { return now.time_since_epoch() / stamp_tick; }

    NodeId id;
    Role role;
    std::optional<std::uint32_t> generation = 0;
    bool is_in_touch = true;
    Instant now;
    LogIndex tip = 0;
    MemoryDisk disk;
    WriteQueue writes;
    GossipStore gossip;
    std::optional<Disputes> disputes;
    std::optional<Introduction> introduction;
};

TEST(Disputes, ASecondInstallationDisputesAnIdAcrossRestartsUntilItIsReplacedOrRetired) {
    Unit console;
    console.disputes->note(gate, one);
    console.boot();
    console.disputes->note(gate, one);
    EXPECT_THAT(console.disputes->ids(), IsEmpty());
    console.disputes->note(gate, other);
    console.boot();
    Unit later{NodeId{2}};
    later.hear_all_of(console);
    EXPECT_THAT(later.disputes->ids(), ElementsAre(gate));

    console.generation = 1;
    later.generation.reset();
    EXPECT_THAT(console.disputes->ids(), IsEmpty());
    EXPECT_THAT(later.disputes->ids(), IsEmpty());
}

TEST(Disputes, AReplacedUnitDoesNotDisputeItsReplacement) {
    Unit console;
    console.generation = 1;
    for (const UnitIdentity identity : {one, UnitIdentity{1, other.installation}, one}) {
        console.disputes->note(gate, identity);
    }
    EXPECT_THAT(console.disputes->ids(), IsEmpty());
}

RC_GTEST_PROP(Disputes, GossipStoresAgreeWhateverOrderTheyHearIn, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    std::vector<Notice> notices(random.below(3 * Disputes::notices_max));
    for (Notice& notice : notices) {
        notice = {{Topic::twin, static_cast<NodeId>(1 + random.below(600)), 1}, random.below(3)};
    }
    Unit early;
    Unit late;
    for (std::size_t at = 0; at < notices.size(); ++at) {
        early.disputes->hear(notices[at]);
        late.disputes->hear(notices[notices.size() - 1 - at]);
    }
    RC_ASSERT(early.gossip.notices() == late.gossip.notices());
    RC_ASSERT(early.gossip.notices().size() <= Disputes::notices_max);
}

TEST(Introduction, MoreUnitsThanPlacesAreAllHeardAndThenStayQuiet) {
    Unit console;
    std::deque<Unit> relays;
    for (std::uint16_t id = 2; id < 22; ++id) {
        console.disputes->note(relays.emplace_back(NodeId{id}, Role::relay).id, other);
    }
    console.introduction->on_told(one);
    bool has_called = false;
    while (console.now < Instant{40min}) {
        has_called = console.step() || has_called;
        for (Unit& relay : relays) {
            relay.step();
        }
        for (const Unit& relay : relays) {
            console.hear_all_of(relay);
        }
        for (Unit& relay : relays) {
            relay.hear_all_of(console);
        }
    }
    EXPECT_EQ(console.disputes->ids().size(), relays.size());
    EXPECT_TRUE(has_called) << "a census is cheaper than so many floods";
    EXPECT_EQ(console.gossip.notices().size(), relays.size()) << "only the disputes are left";
}

TEST(Introduction, AUnitWaitsUntilItIsInTouchAndDoesNotRepeatItselfAfterARestart) {
    Unit relay{gate, Role::relay};
    const auto floods_within = [&](Duration length) {
        std::set<Notice> flooded;
        for (const Instant end = relay.now + length; relay.now < end; relay.step()) {
            for (const auto& [key, notice] : relay.gossip.notices()) {
                flooded.insert(notice);
            }
        }
        return flooded.size();
    };
    relay.is_in_touch = false;
    EXPECT_EQ(floods_within(1h), 0U);
    relay.is_in_touch = true;
    EXPECT_EQ(floods_within(1h), 1U);
    relay.boot();
    EXPECT_EQ(floods_within(1h), 0U);
}

TEST(Introduction, ANewConsoleCallsSoonButLetsAPeakPassForSomeMinutes) {
    const auto call_under = [](LogIndex entries_per_second) {
        Unit console;
        while (!console.step(entries_per_second) && console.now < Instant{1h}) {
        }
        return console.now.time_since_epoch();
    };
    EXPECT_LT(call_under(0), 25s);
    EXPECT_THAT(call_under(10), testing::AllOf(testing::Gt(5min), testing::Lt(6min)));
}

}  // namespace
}  // namespace emberline
