// Neighbours, roles, slots and hellos together, on an air that loses frames but has no collisions.
#include "core/transport/mac/presence.h"

#include <gtest/gtest.h>

#include <deque>

#include "core/transport/live/hearing.h"
#include "core/transport/mac/backbone.h"
#include "core/transport/mac/saved_schedule.h"
#include "core/transport/sync/fake_node.h"
#include "core/wire/frame_head.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Duration step = 100ms;
constexpr Duration settling = 100s;

struct Member {
    Neighbours neighbours;
    Presence presence;
    Hello said{};
    unsigned frames = 0;
    int hellos = 0;
    bool dead = false;
};

class Field {
public:
    using Hears = std::function<bool(int sender, int listener)>;

    Field(int count, Hears hears) : hears_(std::move(hears)) {
        for (int index = 0; index < count; ++index) {
            members.push_back(booted(index, std::nullopt));
        }
    }

    Member booted(int index, const std::optional<Hello>& kept) {
        Member member{{id_of(index), false}, {now, false, random_.split(), kept}};
        member.neighbours.remember(now, kept.value_or(Hello{}).links);
        return member;
    }

    // With a load in service, each step is a piece that every forwarder passes on.
    void run_for(Duration time, Load load = {}) {
        for (const Instant end = now + time; now < end; now += step) {
            for (int index = 0; index < std::ssize(members); ++index) {
                if (!members[index].dead) {
                    act(index, load);
                }
            }
        }
    }

    [[nodiscard]] std::vector<Schedule> schedules() const {
        std::vector<Schedule> schedules;
        for (const Member& member : members) {
            schedules.push_back(member.presence.schedule());
        }
        return schedules;
    }
    [[nodiscard]] bool forwards(int index) const { return members[index].presence.schedule().forwarder; }

    Instant now;
    std::deque<Member> members;

private:
    static NodeId id_of(int index) { return static_cast<NodeId>(index + 1); }

    void act(int index, Load load) {
        Member& member = members[index];
        member.presence.tend(now, member.neighbours, Membership{}, load);
        if (load.in_service) {
            member.neighbours.count_fragment();
        }
        if (now >= member.presence.hello_due()) {
            member.said = member.presence.say_hello(now, member.neighbours);
            ++member.hellos;
            send(index, true);
        } else if (load.in_service && forwards(index)) {
            send(index, false);
        }
    }

    void send(int sender, bool is_hello) {
        const unsigned counter = members[sender].frames++ % counter_span;
        for (int index = 0; index < std::ssize(members); ++index) {
            if (index == sender || !hears_(sender, index) || random_.chance(0.3)) {
                continue;
            }
            Member& listener = members[index];
            const auto heard = listener.neighbours.hear(now, {.node = id_of(sender)}, counter, 30);
            listener.presence.on_heard(now);
            if (is_hello) {
                listener.presence.hear_hello(listener.neighbours, heard.index, members[sender].said);
                listener.neighbours.hear_hello(heard.index, members[sender].said);
            }
        }
    }

    Hears hears_;
    Random random_{Seed{1}};
};

bool in_a_line(int sender, int listener) {
    return std::abs(sender - listener) == 1;
}

// Two at each post, so that either can stand in for the other.
bool in_a_ladder(int sender, int listener) {
    return std::abs(sender / 2 - listener / 2) <= 1;
}

bool in_a_yard(int /*sender*/, int /*listener*/) {
    return true;
}

TEST(Presence, InALineEveryInnerNodeForwards) {
    Field field{6, in_a_line};
    field.run_for(15s);
    for (int index = 1; index < 5; ++index) {
        EXPECT_TRUE(field.forwards(index)) << index;
    }
}

TEST(Presence, InAYardFewForwardAndNoTwoOfThemShareASlot) {
    Field field{14, in_a_yard};
    field.run_for(settling);
    SlotSet taken = 0;
    int forwarders = 0;
    for (const Schedule schedule : field.schedules()) {
        const SlotSet slots = schedule.forwarder ? schedule.slots : 0;
        EXPECT_EQ(taken & slots, 0);
        taken |= slots;
        forwarders += schedule.forwarder ? 1 : 0;
    }
    EXPECT_GE(forwarders, 2);
    EXPECT_LE(forwarders, 5);
}

TEST(Presence, ARelayThatNobodyHearsIsNotCountedOn) {
    // Node 3 hears both ends, as node 1 does, but they do not hear it.
    Field field{4, [](int sender, int listener) {
                    return sender != 3 && (listener == 3 || in_a_line(sender, listener));
                }};
    field.run_for(settling);
    EXPECT_TRUE(field.forwards(1));
    EXPECT_FALSE(field.forwards(3));
}

TEST(Presence, ASettledMeshSaysHelloAboutTwiceAMinute) {
    Field field{14, in_a_yard};
    field.run_for(settling);
    const int before = field.members[0].hellos;
    field.run_for(10min);
    EXPECT_GE(field.members[0].hellos - before, 10);
    EXPECT_LE(field.members[0].hellos - before, 25);
}

TEST(Presence, ADeadForwarderIsReplacedWithinTenSeconds) {
    // Eight at each post, so that some at each are spare.
    Field field{24, [](int sender, int listener) { return std::abs(sender / 8 - listener / 8) <= 1; }};
    field.run_for(settling);
    field.run_for(5s, {.in_service = true});
    for (int index = 8; index < 16; ++index) {
        field.members[index].dead = field.forwards(index);
    }
    field.run_for(10s, {.in_service = true});
    EXPECT_TRUE(std::any_of(field.members.begin() + 8, field.members.begin() + 16, [](const Member& member) {
        return !member.dead && member.presence.schedule().forwarder;
    }));
}

TEST(Presence, AfterAPowerCutEveryoneResumesItsSchedule) {
    Field field{10, in_a_ladder};
    field.run_for(2 * settling);
    const std::vector<Schedule> before = field.schedules();
    for (int index = 0; index < 10; ++index) {
        field.members[index] = field.booted(index, field.members[index].said);
    }
    field.run_for(15s);
    EXPECT_EQ(field.schedules(), before);
    EXPECT_FALSE(field.members[0].presence.is_settling());
    EXPECT_LE(field.members[0].hellos, 15);
}

TEST(Presence, ANodeThatWakesSomewhereElseSettlesAfresh) {
    Field field{4, in_a_yard};
    field.members[0] = field.booted(0, Hello{.schedule = {true, 1}, .links = {{NodeId{50}}, {NodeId{51}}}});
    field.run_for(15s);
    EXPECT_TRUE(field.members[0].presence.is_settling());
}

TEST(Presence, EndlessReplaysEarnEverFewerHellos) {
    Field field{14, in_a_yard};
    field.run_for(settling);
    const int before = field.members[0].hellos;
    for (const Instant end = field.now + 10min; field.now < end; field.run_for(step)) {
        field.members[0].presence.on_discord(field.now, Discord::out_of_step);
    }
    EXPECT_LE(field.members[0].hellos - before, 60);
}

TEST(Presence, InADenseYardEveryoneOwnsASlot) {
    Field field{25, in_a_yard};
    field.run_for(settling);
    EXPECT_TRUE(std::ranges::none_of(field.members, &Presence::is_guest, &Member::presence));
}

TEST(Presence, InACrowdOnlyForwardersAnnounceSlots) {
    Field field{neighbours_max + 7, in_a_yard};
    field.run_for(2 * settling);
    for (const Member& member : field.members) {
        EXPECT_EQ(member.said.schedule.slots != 0, member.said.schedule.forwarder);
    }
    EXPECT_FALSE(std::ranges::all_of(field.members, &Presence::is_guest, &Member::presence));
}

TEST(ReservedSlots, EachConsoleAndVoterHasItsOwnUnlessTheyWouldFillTheCycle) {
    Membership membership;
    for (int id = 1; id <= 21; ++id) {
        (id <= 12 ? membership.source_indexes : membership.voter_indexes).push_back(static_cast<NodeId>(id));
    }
    const auto anyone = [](NodeId) { return true; };
    SlotSet taken = 0;
    for (int id = 1; id <= 22; ++id) {
        const SlotSet own = reserved_slots_in(membership, static_cast<NodeId>(id), anyone).own;
        EXPECT_EQ(std::popcount(own & ~taken), id <= 21 ? 1 : 0);
        taken |= own;
    }
    EXPECT_EQ(reserved_slots_in(membership, NodeId{1}, anyone).all, taken);
    membership.source_indexes.resize(consoles_max, NodeId{99});
    EXPECT_EQ(reserved_slots_in(membership, NodeId{1}, anyone), ReservedSlots{});
}

TEST(Neighbours, ASupplierIsListedAsANeckForAWhile) {
    Neighbours neighbours{NodeId{1}, false};
    const Hello hello{.schedule = {.slots = 1}, .links = {strong_link(NodeId{3}, {.slots = 2})}};
    const NeighbourIndex supplier = hear_hello_from(neighbours, NodeId{2}, hello);
    hear_hello_from(neighbours, NodeId{3}, {});
    neighbours.note_supplier(supplier);
    neighbours.review(Instant{});
    EXPECT_EQ(neighbours.links(Instant{}).front().common, 0);
    for (int review = 0; review < 100; ++review) {
        neighbours.review(Instant{});
    }
    EXPECT_EQ(neighbours.links(Instant{}).front().common, 1);
}

TEST(Backbone, CollisionsInADenseSpotDoNotCallForEverMoreForwarders) {
    constexpr int size = 25;
    const auto joins = [](int forwarders) {
        const auto hello_of = [&](int id) {
            Hello hello{.schedule = {.forwarder = id > size - forwarders}};
            for (int other = 1; other <= size; ++other) {
                if (other != id) {
                    Link& link = hello.links.emplace_back(
                        strong_link(static_cast<NodeId>(other), {.forwarder = other > size - forwarders}));
                    link.quality = link.schedule.forwarder ? 0.15F : link.quality;
                }
            }
            return hello;
        };
        Neighbours neighbours{NodeId{1}, false};
        for (int id = 2; id <= size; ++id) {
            hear_hello_from(neighbours, static_cast<NodeId>(id), hello_of(id));
        }
        neighbours.review(Instant{});
        return should_forward(neighbours, hello_of(1));
    };
    EXPECT_TRUE(joins(3));
    EXPECT_FALSE(joins(8));
}

TEST(SavedSchedule, ItSavesANewScheduleSeldomAndIgnoresADamagedRecord) {
    testing::FakeNode node{NodeId{1}};
    TransportContext context = node.context(Instant{});
    Bytes record;
    context.keep = [&](Bytes bytes) { record = std::move(bytes); };
    SavedSchedule first{context};
    EXPECT_FALSE(first.last());
    first.offer(Instant{}, {.schedule = {true, 5}, .links = {{NodeId{2}}}}, Neighbours{NodeId{1}, false});
    first.offer(Instant{1s}, {.schedule = {false, 8}}, Neighbours{NodeId{1}, false});

    context.kept = record;
    EXPECT_EQ(SavedSchedule{context}.last().value().schedule, (Schedule{true, 5}));
    context.kept = context.kept.first(record.size() - 2);
    EXPECT_FALSE(SavedSchedule{context}.last());
}

}  // namespace
}  // namespace emberline
