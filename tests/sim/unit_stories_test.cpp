// Zones and the census, on a field of 100 nodes.
#include "core/base/short_text.h"
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId gate = node(50);

Scenario zoned_field() {
    Scenario scenario = incident_field();
    for (ScenarioNode& unit : scenario.nodes) {
        unit.label.zones =
            unit.role == Role::relay ? std::vector<std::string>{"all"} : std::vector<std::string>{};
    }
    return scenario;
}

UnitStatus look_at(Mesh& mesh, NodeId console, NodeId unit) {
    UnitStatus status;
    mesh.call(console, [&](Node& at, Instant now) {
        at.want_census(now, false);
        status = at.unit(now, unit);
    });
    return status;
}

std::vector<NodeId> not_heard(Mesh& mesh, NodeId console) {
    std::vector<NodeId> units = mesh.nodes();
    std::erase_if(units, [&](NodeId unit) { return look_at(mesh, console, unit).heard == true; });
    return units;
}

CommandUpdate only_command(Mesh& mesh) {
    CommandUpdate progress;
    mesh.call(node(1), [&](Node& at, Instant) { progress = at.commands(1).at(0).progress; });
    return progress;
}

std::size_t frames_in(Mesh& mesh, Purpose purpose, const std::function<void()>& spell) {
    std::size_t frames = 0;
    mesh.on_air = [&](const AirRecord& record) { frames += record.purpose == purpose ? 1 : 0; };
    spell();
    mesh.on_air = {};
    return frames;
}

SEEDED_STORY(UnitStory, AZoneConfirmsWithoutAFloodForEachMember) {
    Mesh mesh{zoned_field(), {.simulation = {.targets_report_done = true}}};
    warm_up(mesh);
    mesh.run_for(90s);  // the voters' moves are notices too, and have ended by then
    mesh.submit(node(1), {.payload = {1}, .zone = "all"});
    const auto is_done = [&] { return is_confirmed(only_command(mesh)); };
    // One flood is some 60 frames. A receipt that is lost on its way is asked for, and flooded.
    const auto confirm = [&] { figure("confirmed_s", seconds_until(mesh, is_done)); };
    figure("notice_frames", static_cast<double>(frames_in(mesh, Purpose::notice, confirm)));
    EXPECT_EQ(only_command(mesh).receipts.size(), 88U);
}

SEEDED_STORY(UnitStory, WhenAWholeZoneFailsAllSaySoAndOnlySomeSayWhy) {
    Mesh mesh{zoned_field()};
    warm_up(mesh);
    mesh.submit(node(1), {.payload = {1}, .zone = "all"});
    mesh.run_for(20s);
    for (const NodeId member : nodes(13, 100)) {
        mesh.call(member, [](Node& at, Instant now) {
            EXPECT_TRUE(at.report_outcome(now, 1, Outcome::failed, "iced"));
        });
    }
    figure("reported_s", seconds_until(mesh, [&] {
               return std::ranges::count(only_command(mesh).receipts, ReceiptState::failed,
                                         &Receipt::state) == 88;
           }));
    EXPECT_THAT(only_command(mesh).reasons.size(), testing::AllOf(testing::Ge(16U), testing::Le(44U)));
}

SEEDED_STORY(UnitStory, ADeadGateShowsWithinTwoMinutesAtEveryConsoleThatWatches) {
    Mesh mesh{incident_field()};
    warm_up(mesh);
    ASSERT_TRUE(mesh.run_until([&] { return look_at(mesh, node(1), gate).heard == true; }, 60s));
    mesh.crash(gate);
    const auto all_see_it = [&] {
        return std::ranges::count_if(nodes(1, 3),
                                     [&](NodeId at) { return look_at(mesh, at, gate).heard == false; }) == 3;
    };
    figure("shown_s", seconds_until(mesh, all_see_it));
    for (const NodeId console : nodes(1, 3)) {
        EXPECT_THAT(not_heard(mesh, console), ElementsAre(gate));
    }
}

TEST(UnitStory, ACensusBringsEachTopicsReadinessAndOutcomeAndTheFirstOfTooMany) {
    constexpr NodeId crowded = node(51);
    Mesh mesh{incident_field()};
    warm_up(mesh);
    for (std::uint8_t payload = 1; payload <= 2; ++payload, mesh.run_for(10s)) {
        mesh.submit(node(1), {.payload = {payload}, .targets = {gate, crowded}});
    }
    const auto longest = [](char letter) { return std::string(short_text_bytes_max, letter); };
    for (const NodeId unit : {gate, crowded}) {
        UnitState state{.topics = {{.name = "gate", .is_ready = true, .index = 1},
                                   {.name = "siren", .is_ready = false, .index = 2}}};
        for (char letter = 'a'; unit == crowded && state.topics.size() < topics_max; ++letter) {
            state.text = longest('x');
            state.topics.push_back({.name = longest(letter)});
        }
        mesh.call(unit, [&](Node& at, Instant now) {
            at.report_state(state);
            at.report_outcome(now, 1, Outcome::done);
            at.report_outcome(now, 2, Outcome::failed, longest('y'));
        });
    }
    mesh.run_for(10s);
    ASSERT_TRUE(mesh.run_until([&] { return not_heard(mesh, node(2)).empty(); }, 3min));
    for (const NodeId unit : {gate, crowded}) {
        const std::vector<TopicReport> topics = look_at(mesh, node(2), unit).state.topics;
        ASSERT_GE(topics.size(), 2U);
        EXPECT_EQ(std::tuple(topics[0].is_ready, topics[0].receipt, topics[1].is_ready, topics[1].receipt),
                  std::tuple(true, ReceiptState::done, false, ReceiptState::failed));
    }
}

TEST(UnitStory, ARegionThatIsCutOffIsSilentToItsMiddleAndItsNewsComesAfterTheHeal) {
    const Scenario scenario = incident_field();
    std::vector<NodeId> region = relays_near(scenario, {}, 20);
    const NodeId corner = region.front();
    region.push_back(node(5));  // the console in their midst
    std::ranges::sort(region);
    Mesh mesh{scenario};
    warm_up(mesh);
    const NodeId console = node(1);
    ASSERT_TRUE(mesh.run_until([&] { return not_heard(mesh, console).empty(); }, 60s));
    mesh.cut(FaultKind::partition, region);
    mesh.call(corner, [](Node& at, Instant) { at.report_state({12, "open"}); });
    ASSERT_TRUE(mesh.run_until([&] { return look_at(mesh, console, corner).heard == false; }, 130s));
    EXPECT_EQ(not_heard(mesh, console), region);
    mesh.heal();
    EXPECT_TRUE(mesh.run_until(
        [&] {
            return look_at(mesh, console, corner).state == UnitState{12, "open"};
        },
        120s));
}

SEEDED_STORY(UnitStory, ACensusFollowsACallerThatDrivesOff) {
    Scenario scenario = field(grid_of(400), 1);
    const Point start = scenario.nodes.front().place;
    scenario.nodes.front().moves = {{TrueTime{3s}, start},
                                    {TrueTime{18s}, {start.x_m + 100, start.y_m + 100}}};
    Mesh mesh{scenario};
    warm_up(mesh);
    figure("census_s", seconds_until(mesh, [&] { return not_heard(mesh, node(1)).empty(); }));
}

SEEDED_STORY(UnitStory, LeavesThatCannotHearEachOtherAllAnswerThroughTheirHub) {
    Scenario scenario = field(line_of(40), 1);
    scenario.radio.links.emplace();
    for (const NodeId leaf : nodes(1, 39)) {
        scenario.radio.links->push_back({leaf, node(40), 0.1});
        scenario.radio.links->push_back({node(40), leaf, 0.1});
    }
    Mesh mesh{scenario};
    warm_up(mesh);
    figure("census_s", seconds_until(mesh, [&] { return not_heard(mesh, node(1)).empty(); }));
}

SEEDED_STORY(UnitStory, ACensusReachesTheEndOfALine) {
    Mesh mesh{field(line_of(30), 1)};
    warm_up(mesh);
    figure("census_s", seconds_until(mesh, [&] { return not_heard(mesh, node(1)).empty(); }));
}

}  // namespace
}  // namespace emberline
