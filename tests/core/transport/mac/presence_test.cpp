// Neighbours, roles, slots and hellos together.
#include "core/transport/mac/presence.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/mac/backbone.h"
#include "core/transport/mac/hello_field.h"
#include "core/transport/mac/saved_schedule.h"
#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

using testing::Field;
using testing::in_a_ladder;
using testing::in_a_line;
using testing::in_a_yard;
using testing::Member;
using testing::settling;
using testing::step;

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

TEST(Presence, NoForwarderResignsUntilMinutesAfterAFadeHasEnded) {
    Field field{24, [](int sender, int listener) { return std::abs(sender / 8 - listener / 8) <= 1; }};
    const auto forwarders = [&] { return std::ranges::count(field.schedules(), true, &Schedule::forwarder); };
    field.run_for(settling);
    field.run_for(3min, {.in_service = true});
    for (int index = 8; index < 16; ++index) {
        field.members[index].dead = field.forwards(index);
    }
    field.run_for(15s, {.in_service = true});
    std::ranges::for_each(field.members, [](Member& member) { member.dead = false; });
    const auto with_stand_ins = forwarders();
    field.run_for(1min, {.in_service = true});
    EXPECT_GE(forwarders(), with_stand_ins);
    field.run_for(5min, {.in_service = true});
    EXPECT_LT(forwarders(), with_stand_ins);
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

TEST(Presence, InALineForwardersThatResumeOnTooFewSlotsTakeMore) {
    Field field{6, in_a_line};
    field.run_for(2 * settling);
    const auto slot_of = [](NodeId node) { return only_slot(static_cast<int>(node) % 3); };
    for (int index = 0; index < 6; ++index) {
        Hello saved = field.members[index].said;
        saved.schedule.slots = slot_of(Field::id_of(index));
        for (Link& link : saved.links) {
            link.schedule.slots = slot_of(link.from);
        }
        field.members[index] = field.booted(index, saved);
    }
    field.run_for(settling, {.in_service = true, .sparse = false});
    for (int index = 1; index < 5; ++index) {
        EXPECT_GE(std::popcount(field.members[index].presence.schedule().slots), 3) << index;
    }
}

TEST(Presence, ANodeThatWakesSomewhereElseSettlesAfresh) {
    Field field{4, in_a_yard};
    field.members[0] = field.booted(0, Hello{.schedule = {true, 1}, .links = {{NodeId{50}}, {NodeId{51}}}});
    field.run_for(15s);
    EXPECT_TRUE(field.members[0].presence.is_settling());
}

TEST(Presence, ANodeThatWakesBeforeItsNeighboursKeepsItsScheduleAndListsThem) {
    Field field{10, in_a_ladder};
    field.run_for(2 * settling);
    const Hello before = field.members[4].said;
    for (Member& member : field.members) {
        member.dead = true;
    }
    field.members[4] = field.booted(4, before);
    field.run_for(40s);
    EXPECT_EQ(field.members[4].said.schedule, before.schedule);
    EXPECT_EQ(field.members[4].said.links.size(), before.links.size());
    field.run_for(6min);
    EXPECT_TRUE(field.members[4].said.links.empty());
}

TEST(Presence, ANodeThatIsCarriedAmongStrangersSoonForgetsThoseItLeft) {
    bool has_moved = false;
    const auto yard_of = [&](int node) { return node == 0 ? has_moved : node > 8; };
    Field field{17, [&](int sender, int listener) { return yard_of(sender) == yard_of(listener); }};
    field.run_for(2 * settling);
    has_moved = true;
    field.run_for(60s);
    for (int index = 1; index < 17; ++index) {
        EXPECT_EQ(field.members[0].neighbours.find(Field::id_of(index)) != nullptr, index > 8) << index;
    }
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

TEST(Presence, TheHubOfAStarLeavesNearlyEveryDeadEndASlotOfItsOwn) {
    constexpr int leaves = 20;
    Field field{1 + leaves, [](int sender, int listener) { return sender == 0 || listener == 0; }};
    field.run_for(settling);
    SlotSet taken = 0;
    SlotSet spoilt = 0;
    for (const Schedule schedule : field.schedules()) {
        spoilt |= taken & schedule.slots;
        taken |= schedule.slots;
    }
    EXPECT_GE(
        std::ranges::count_if(field.schedules(), [&](Schedule one) { return (one.slots & ~spoilt) != 0; }),
        leaves - 1);
}

TEST(Presence, AStarvingNodeAndAStalledConsoleAttendMeetingsAtAnyLoad) {
    const auto attends = [](bool mobile, Load load) {
        Neighbours neighbours{NodeId{1}, mobile};
        Presence presence{Instant{}, mobile, Seed{1}};
        presence.tend(Instant{}, neighbours, Membership{}, load);
        return presence.attends_meetings();
    };
    EXPECT_TRUE(attends(false, {.starved = true}));
    EXPECT_TRUE(attends(true, {.stalled = true}));
    EXPECT_FALSE(attends(false, {.stalled = true}));
    EXPECT_FALSE(attends(true, {}));
}

TEST(Presence, ADinMeansACrowdOnlyWhereLinksAreStrong) {
    const auto finds_a_crowd = [](float signal_db) {
        Neighbours neighbours{NodeId{1}, false};
        Presence presence{Instant{}, false, Seed{1}};
        for (Instant now; now < Instant{20s}; now += stamp_tick) {
            neighbours.hear(now, {.node = NodeId{2}}, 0, signal_db);
            if (now > Instant{6s}) {
                presence.on_noise();
            }
            presence.tend(now, neighbours, Membership{}, {});
        }
        return neighbours.is_crowded();
    };
    EXPECT_TRUE(finds_a_crowd(30));
    EXPECT_FALSE(finds_a_crowd(8));
}

TEST(Presence, ANodeThatAllHearAndThatHearsFewIsGreetedOnlyNowAndThen) {
    Field field{3, in_a_line};
    field.run_for(settling);
    Member& member = field.members[0];
    int greetings = 0;
    for (int hello = 0; hello < 80; ++hello) {
        const Hello hills{.schedule = {.slots = 1}, .links = {strong_link(NodeId{3}, {})}};
        const auto heard = member.neighbours.hear(field.now, {.node = NodeId{9}}, hello % counter_span, 30);
        member.presence.hear_hello(member.neighbours, heard.index, hills);
        member.neighbours.hear_hello(heard.index, hills);
        if (member.presence.hello_due() < field.now + 5s) {
            ++greetings;
            std::ignore = member.presence.say_hello(field.now, member.neighbours);
        }
    }
    EXPECT_GE(greetings, 20);
    EXPECT_LE(greetings, 30);
}

TEST(Presence, ANodeThatHearsNothingKeepsCallingAndItsNeighboursStopGreetingIt) {
    bool is_deaf = false;
    Field field{3, [&](int /*sender*/, int listener) { return !is_deaf || listener != 0; }};
    field.run_for(settling);
    is_deaf = true;
    field.run_for(20min);
    const int calls = field.members[0].hellos;
    const int greetings = field.members[1].hellos;
    field.run_for(5min);
    EXPECT_GE(field.members[0].hellos - calls, 150);
    EXPECT_LE(field.members[1].hellos - greetings, 15);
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

TEST(ReservedSlots, EachOfTwelveConsolesAndNineVotersHasItsOwn) {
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
}

TEST(ReservedSlots, InTheLargestMembershipAllTakeTurnsAndLeaveSlotsToTheRelays) {
    Membership membership;
    for (std::size_t id = 1; id <= consoles_max + voters_max; ++id) {
        (id <= consoles_max ? membership.source_indexes : membership.voter_indexes)
            .push_back(static_cast<NodeId>(id));
    }
    std::set<Slot> used;
    for (std::size_t id = 1; id <= consoles_max + voters_max; ++id) {
        const ReservedSlots reserved =
            reserved_slots_in(membership, static_cast<NodeId>(id), [](NodeId) { return true; });
        EXPECT_LE(std::popcount(reserved.all), cycle_slots - 6);
        int turns = 0;
        for (Slot slot = 0; slot < Slot{8} * cycle_slots; ++slot) {
            if (has_slot(reserved.own, slot) && !reserved.is_lent(slot)) {
                EXPECT_TRUE(used.insert(slot).second) << id;
                ++turns;
            }
        }
        EXPECT_GE(turns, 2);
    }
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

TEST(Backbone, ACrowdDoesNotAssumeThatItsForwardersHearEachOther) {
    const Schedule forwarding{.forwarder = true, .slots = 1};
    const auto is_needed = [&](bool they_do) {
        Neighbours neighbours{NodeId{1}, false};
        Hello own{.crowded = true};
        for (int round = 0; round < 2; ++round) {
            own.links.clear();
            for (int id = 2; id <= 7; ++id) {
                Hello hello{.schedule = forwarding, .crowded = true};
                for (int other = 2; other <= 7; ++other) {
                    if (other != id && (they_do || (other <= 4) == (id <= 4))) {
                        hello.links.push_back(strong_link(static_cast<NodeId>(other), forwarding));
                    }
                }
                hear_hello_from(neighbours, static_cast<NodeId>(id), hello);
                own.links.push_back(strong_link(static_cast<NodeId>(id), forwarding));
            }
        }
        return should_forward(neighbours, own);
    };
    EXPECT_FALSE(is_needed(true));
    EXPECT_TRUE(is_needed(false));
}

TEST(SavedSchedule, ARecordOfTheFirstWireFormatIsIgnored) {
    testing::FakeNode node{NodeId{1}};
    TransportContext context = node.context(Instant{});
    BitWriter out;
    out.number(1);
    write_hello(out, {.schedule = {true, 5}}, 1000);
    out.number(0);
    context.kept = out.bytes();
    EXPECT_FALSE(SavedSchedule{context}.last());
}

TEST(SavedSchedule, ANodeSavesANewScheduleSeldomAndIgnoresADamagedRecord) {
    testing::FakeNode node{NodeId{1}};
    TransportContext context = node.context(Instant{});
    Bytes record;
    context.keep = [&](Bytes bytes) { record = std::move(bytes); };
    SavedSchedule first{context};
    EXPECT_FALSE(first.last());
    const OwnPlan plan{{.number = 3, .planner = NodeId{1}, .pace = 40}, 5};
    first.offer(Instant{}, {.schedule = {true, 5}, .links = {{NodeId{2}}}}, plan,
                Neighbours{NodeId{1}, false});
    first.offer(Instant{1s}, {.schedule = {false, 8}}, plan, Neighbours{NodeId{1}, false});

    context.kept = record;
    EXPECT_EQ(SavedSchedule{context}.last().value().schedule, (Schedule{true, 5}));
    EXPECT_EQ(SavedSchedule{context}.plan(), plan);
    context.kept = context.kept.first(record.size() - 2);
    EXPECT_FALSE(SavedSchedule{context}.last());
}

}  // namespace
}  // namespace emberline
