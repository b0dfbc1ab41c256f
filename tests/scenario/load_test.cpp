#include "scenario/scenario.h"
#include "source_folder.h"
#include "support/refusal.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::string_view everything = R"(seed = -7
warmup_s = 20
duration_s = 45.5
[radio]
model = "sinr"
range_m = 333.25
loss = [0.1, 0.4]
burst_ms = 200
turnaround_us = 1000
[field]
moves = "moves.csv"
[[fault]]
at_s = 30
kind = "jam"
nodes = [9]
[[fault]]
at_s = 10
for_s = 2.5
kind = "rollback"
age_s = 4
nodes = [9, 2, 9]
[[fault]]
at_s = 40
kind = "slow_disk"
sync_ms = 250.5
nodes = [2]
)";

class Loading : public testing::Test {
protected:
    Loading() {
        folder.write("nodes.csv", "id,role,x_m,y_m\n9,relay,0.1,-5\n2,console,100,0\n");
        folder.write("moves.csv", "t_s,id,x_m,y_m\n20,2,1,2\n10,2,3,4\n");
        folder.write("commands.csv", "t_s,console,bytes,targets,urgent\n2.000001,2,1024,9 2,1\n1,2,1,,\n");
    }
    Scenario load(std::string_view toml) const { return load_scenario(folder.write("scenario.toml", toml)); }
    void expect_refusal(std::string_view toml, const std::string& words) const {
        EXPECT_THAT([&] { load(toml); }, is_refused_with(words));
    }
    void expect_table_refusal(std::string_view file, std::string_view text, const std::string& words) const {
        folder.write(file, text);
        expect_refusal(file == "links.csv" ? "radio.links = 'links.csv'" : "field.moves = 'moves.csv'",
                       words);
    }

    ScratchFolder folder;
};

void expect_everything(const Scenario& scenario) {
    EXPECT_EQ(static_cast<std::int64_t>(scenario.seed), -7);
    EXPECT_EQ(scenario.warmup, 20s);
    EXPECT_EQ(scenario.duration, 45'500ms);
    const RadioSpec& radio = scenario.radio;
    EXPECT_EQ(
        std::tuple(radio.model, radio.range_m, radio.loss_min, radio.loss_max, radio.burst, radio.turnaround),
        std::tuple(RadioModel::sinr, 333.25, 0.1, 0.4, 200ms, 1ms));
    ASSERT_EQ(scenario.nodes.size(), 2);
    EXPECT_EQ(scenario.nodes[0].role, Role::console);
    EXPECT_EQ(scenario.nodes[1].place, (Point{0.1, -5}));
    EXPECT_THAT(scenario.nodes[0].moves,
                ElementsAre(testing::FieldsAre(10s, Point{3, 4}), testing::FieldsAre(20s, Point{1, 2})));
    EXPECT_THAT(scenario.commands,
                ElementsAre(testing::FieldsAre(1s, NodeId{2}, 1, ElementsAre(), false, ""),
                            testing::FieldsAre(2'000'001us, NodeId{2}, 1024,
                                               ElementsAre(NodeId{2}, NodeId{9}), true, "")));
    EXPECT_THAT(
        scenario.faults,
        ElementsAre(
            testing::FieldsAre(10s, 12'500ms, FaultKind::rollback, ElementsAre(NodeId{2}, NodeId{9}), 4s, 0s),
            testing::FieldsAre(30s, forever, FaultKind::jam, ElementsAre(NodeId{9}), 0s, 0s),
            testing::FieldsAre(40s, forever, FaultKind::slow_disk, ElementsAre(NodeId{2}), 0s, 250'500us)));
}

TEST_F(Loading, ReadsEveryKeyAndSortsEveryTable) {
    expect_everything(load(everything));
}

TEST_F(Loading, ASavedScenarioLoadsTheSame) {
    save_scenario(load(everything), folder / "copy");
    expect_everything(load_scenario(folder / "copy"));
}

TEST_F(Loading, RefusesAnUnknownTargetAndASlowDiskWithoutItsTime) {
    expect_refusal("[[fault]]\nat_s = 1\nkind = 'slow_disk'\nnodes = [2]", "sync_ms");
    expect_refusal("[[fault]]\nat_s = 1\nkind = 'jam'\nnodes = [2]\nsync_ms = 5",
                   "only for kind = \"slow_disk\"");
    expect_table_refusal("commands.csv", "t_s,console,bytes,targets\n1,2,1,9 8\n",
                         "must be ids of the scenario's nodes");
}

TEST_F(Loading, RefusesAKeyOfEndlessDotsAndAnEndlessFile) {
    for (const std::string part : {"a.", "1.", "1.1 . ", "\"a,\".", "1a1."}) {
        std::string key;
        for (int count = 0; count < 200'000; ++count) {
            key += part;
        }
        expect_refusal(key + "z = 1", "nest too deeply");
    }
    expect_refusal(std::string(4'000'001, ' '), "bytes long");
}

TEST_F(Loading, WhatIsLeftOutIsStandard) {
    const Scenario scenario = load("[radio]");
    EXPECT_EQ(std::tuple(scenario.seed, scenario.warmup, scenario.duration), std::tuple(1, 120s, 300s));
    EXPECT_EQ(std::tuple(scenario.radio.model, scenario.radio.range_m, scenario.radio.loss_min),
              std::tuple(RadioModel::disc, 520, 0.3));
    EXPECT_EQ(scenario.commands.size(), 2);
}

TEST_F(Loading, ListedLinksNeedNoPositionsAndSurviveACopy) {
    folder.write("nodes.csv", "id,role\n9,relay\n2,console\n");
    folder.write("links.csv", "from,to,loss\n2,9,0.125\n");
    save_scenario(load("radio.links = 'links.csv'"), folder / "copy");
    EXPECT_THAT(*load_scenario(folder / "copy").radio.links,
                ElementsAre(testing::FieldsAre(NodeId{2}, NodeId{9}, 0.125)));
    expect_refusal("[radio]", "x_m");
}

TEST_F(Loading, TheTerrainSurvivesACopyAndIsOnlyForSinr) {
    const std::string terrain = "path_loss_exponent = 3\nshadowing_db = 6\nfading_db = 2\nfading_s = 5";
    save_scenario(load("[radio]\nmodel = 'sinr'\n" + terrain), folder / "copy");
    EXPECT_EQ(load_scenario(folder / "copy").radio.terrain, (Terrain{3, 6, 2, 5s}));
    expect_refusal("[radio]\n" + terrain, "line 2: radio.path_loss_exponent is only for");
    expect_refusal("[radio]\nmodel = 'sinr'\nfading_s = 0", "radio.fading_s must be from 0.1");
}

TEST_F(Loading, TakesASitePlanInDegreesAsItsNodes) {
    folder.write("nodes.csv", "Unit;Type;Lat;Lon\n9;Relay;45,01;-122\n2;Console;45;-122\n");
    const Scenario scenario = load("[radio]");
    EXPECT_NEAR(scenario.nodes[1].place.y_m - scenario.nodes[0].place.y_m, 1111.3, 0.5);
}

TEST_F(Loading, NamesTheLineAndKeyOfABadSetting) {
    expect_refusal("seed = 1\nduration_s = 3 s", "scenario.toml, line 2: this is not valid TOML");
    expect_refusal("[radio]\nlos = 0.3", "line 2: radio.los is not a known key");
    expect_refusal("[radio]\nloss = 30", "line 2: radio.loss must be from 0 to 1, not 30");
    expect_refusal("[radio]\nloss = nan", "radio.loss must be from 0 to 1");
    expect_refusal("[radio]\nloss = [0.4, 0.1]", "the lowest and the highest");
    expect_refusal("[radio]\nmodel = 'ideal'", "must be one of disc, sinr");
    expect_refusal("[radio]\nturnaround_us = 100", "from 200");
    expect_refusal("[radio]\nmodel = 'sinr'\nlinks = 'links.csv'", "cannot be used with");
    expect_refusal("duration_s = '300'", "duration_s must be a number");
    expect_refusal("seed = 1.5", "seed must be a whole number");
    expect_refusal("", "it has no settings");
    expect_refusal("radio = 3", "must be a table");
    expect_refusal("load.commands = 'other.csv'", "other.csv");
    EXPECT_THAT([&] { return load_scenario(folder / "absent.toml"); }, is_refused_with("no such file"));
}

TEST_F(Loading, NamesWhatIsWrongWithAFault) {
    expect_refusal("[fault]\nat_s = 1", "[[fault]]");
    expect_refusal("\n[[fault]]\nat_s = 1\nnodes = [2]", "line 2: fault.kind is missing");
    expect_refusal("[[fault]]\nat_s = 1\nkind = 'jam'\nnodes = [3]",
                   "line 4: fault.nodes has 3, which is not");
    expect_refusal("[[fault]]\nat_s = 1\nkind = 'jam'\nnodes = [2.5]", "has 2.5");
    expect_refusal("[[fault]]\nat_s = 1\nkind = 'rollback'\nnodes = [2]", "fault.age_s is missing");
    expect_refusal("[[fault]]\nat_s = 1\nkind = 'jam'\nnodes = [2]\nfor_s = -1", "fault.for_s must be from");
}

TEST_F(Loading, NamesTheLineOfABadRow) {
    expect_table_refusal("links.csv", "from,to,loss\n2,9,0\n2,9,1\n",
                         "line 3: this link is already on line 2");
    expect_table_refusal("links.csv", "from,to,loss\n2,2,0\n", "two different nodes");
    expect_table_refusal("commands.csv", "t_s,console,bytes\n1,9,200\n", "is a relay");
    expect_table_refusal("commands.csv", "t_s,console,bytes\n1,2,1025\n", "commands.csv, line 2: bytes");
    expect_table_refusal("moves.csv", "t_s,id,x_m,y_m\n1,4,0,0\n", "not one of the scenario's nodes");
    expect_table_refusal("nodes.csv", "id,role,x_m,y_m\n2,relay,0,0\n2,relay,0,0\n", "already on line 2");
    expect_table_refusal("nodes.csv", "id,role,x_m,y_m\n65536,relay,0,0\n", "nodes.csv, line 2: id");
    expect_table_refusal("nodes.csv", "id,role,x_m,y_m\n", "has a header but no nodes");
}

TEST(Examples, TheDemoHas600Nodes) {
    EXPECT_EQ(load_scenario(EMBERLINE_SOURCE_DIR "/scenarios/demo").nodes.size(), 600);
}

TEST_F(Loading, ARezoningAndACommandToItsZoneComeBack) {
    const std::string rezoning = "[[rezoning]]\nat_s = 3\nnodes = [9]\nzones = 'North; West'\n";
    folder.write("commands.csv", "t_s,console,bytes,targets\n5,2,10,zone:West\n");
    expect_refusal("seed = 1", "no node is ever in");
    expect_refusal(rezoning + "console = 9", "not one of the scenario's consoles");
    const std::filesystem::path copy = folder.write("unused", "").parent_path() / "copy";
    save_scenario(load(rezoning + "console = 2"), copy);
    const Scenario scenario = load_scenario(copy);
    EXPECT_THAT(scenario.rezonings, ElementsAre(testing::FieldsAre(3s, NodeId{2}, ElementsAre(NodeId{9}),
                                                                   ElementsAre("north", "west"))));
    EXPECT_EQ(submission_of(scenario, 0).zone, "west");
}

}  // namespace
}  // namespace emberline
