#include <gmock/gmock.h>

#include "core/health/pulse_request.h"
#include "core/service/roster/duplicate_ids.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Stamp time_at(Duration time) {
    return 100'000 + time / stamp_tick;
}

TEST(PulseRequest, HundredsThatAskMakeOneNoticeInTenSeconds) {
    GossipStore gossip;
    PulseRequest pulses{gossip};
    int notices = 0;
    for (Duration time{}; time < 60s; time += 100ms) {
        const std::uint64_t before = gossip.digest();
        pulses.ask(time_at(time), time_at(time - 2s));
        notices += gossip.digest() != before ? 1 : 0;
        EXPECT_GT(pulses.asked(), time_at(time - 13s));
    }
    EXPECT_EQ(notices, 6);
    EXPECT_EQ(gossip.notices().size(), 1);
}

TEST(PulseRequest, ARequestThatIsAskedForAlreadyIsNotAskedForAgain) {
    GossipStore gossip;
    PulseRequest pulses{gossip};
    pulses.ask(time_at(2s), time_at(0s));
    const Stamp asked = pulses.asked();
    pulses.ask(time_at(1h), time_at(0s));
    EXPECT_EQ(pulses.asked(), asked);
}

TEST(PulseRequest, ARequestFromTheFutureIsRefusedSinceNoPulseCouldAnswerIt) {
    GossipStore gossip;
    PulseRequest pulses{gossip};
    pulses.hear(time_at(0s), {{.topic = Topic::pulse}, ~std::uint64_t{0}});
    EXPECT_THAT(gossip.notices(), IsEmpty());
}

TEST(DuplicateIds, AlternatingHellosProveTwinsAndRestartsDoNot) {
    GossipStore gossip;
    DuplicateIds twins{NodeId{1}, BootId{1}, gossip};
    for (const int boot : {5, 5, 6, 7, 7}) {
        twins.hear_hello(time_at(0s), NodeId{2}, static_cast<BootId>(boot));
    }
    EXPECT_THAT(twins.ids(), IsEmpty());
    twins.hear_hello(time_at(0s), NodeId{2}, BootId{6});
    EXPECT_THAT(twins.ids(), ElementsAre(NodeId{2}));
}

TEST(DuplicateIds, HellosThatAProofHasCoveredRaiseNoSecondAlarm) {
    GossipStore gossip;
    DuplicateIds twins{NodeId{1}, BootId{1}, gossip};
    for (const int boot : {5, 6, 5, 6}) {
        twins.hear_hello(time_at(0s), NodeId{2}, static_cast<BootId>(boot));
    }
    EXPECT_THAT(twins.ids(), ElementsAre(NodeId{2}));
    twins.hear_hello(time_at(140s), NodeId{2}, BootId{5});
    twins.step(time_at(160s), {});
    EXPECT_THAT(twins.ids(), IsEmpty());
}

TEST(DuplicateIds, AReplacementsCopyIsFoundAtOnceThoughItWasSeenBeforeItKnewTheTime) {
    constexpr NodeId gate{4};
    GossipStore at_first;
    GossipStore at_copy;
    DuplicateIds first{gate, BootId{1}, at_first};
    DuplicateIds copy{gate, BootId{2}, at_copy};
    for (DuplicateIds* const unit : {&first, &copy}) {
        unit->follow_roster(1, [](NodeId) { return UnitGeneration{1}; });
    }
    first.report(time_at(1s), gate);
    copy.hear(time_at(2s), at_first.notices().begin()->second);
    copy.step(time_at(3s), time_at(2s));
    EXPECT_THAT(copy.ids(), IsEmpty()) << "that may have been its own last boot";
    first.hear(time_at(3s), at_copy.notices().begin()->second);
    first.step(time_at(4s), time_at(0s));
    EXPECT_THAT(first.ids(), ElementsAre(gate));
}

TEST(DuplicateIds, AWholeFieldOfTwinsKeepsTheLowestIdsAndForgetsThemInTime) {
    GossipStore gossip;
    DuplicateIds twins{NodeId{1}, BootId{1}, gossip};
    for (int id = 600; id > 1; --id) {
        for (const int boot : {5, 6, 5}) {
            twins.hear_hello(time_at(0s), static_cast<NodeId>(id), static_cast<BootId>(boot));
        }
        twins.hear_receipts(time_at(0s), static_cast<NodeId>(id), BootTag{1});
    }
    EXPECT_EQ(gossip.notices().size(), DuplicateIds::ids_max);
    EXPECT_EQ(twins.ids().front(), NodeId{2});

    const Notice old = gossip.notices().begin()->second;
    twins.step(time_at(0s) + DuplicateIds::lifetime, time_at(0s));
    twins.hear(time_at(0s) + DuplicateIds::lifetime, old);
    EXPECT_THAT(gossip.notices(), IsEmpty());
}

TEST(DuplicateIds, AConsoleAsksWhenTwoBootsSendReceiptsAndOnlyTwoAnswersAreProof) {
    const NodeId gate{7};
    std::array<GossipStore, 3> stores;
    DuplicateIds console{NodeId{1}, BootId{1}, stores[0]};
    DuplicateIds first{gate, BootId{2}, stores[1]};
    DuplicateIds second{gate, BootId{3}, stores[2]};
    const auto pass_on = [&](Duration time, const GossipStore& from, DuplicateIds& to) {
        to.hear(time_at(time), from.notices().at({Topic::twin, gate}));
        to.step(time_at(time), time_at(0s));
    };
    console.hear_receipts(time_at(1s), gate, tag_of(BootId{2}));
    console.hear_receipts(time_at(2s), gate, tag_of(BootId{3}));
    pass_on(3s, stores[0], first);
    pass_on(4s, stores[1], console);
    EXPECT_THAT(console.ids(), IsEmpty());
    pass_on(4s, stores[1], second);
    pass_on(5s, stores[2], console);
    EXPECT_THAT(console.ids(), ElementsAre(gate));
}

}  // namespace
}  // namespace emberline
