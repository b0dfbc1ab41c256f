#include "cli/act/unit_rig.h"
#include "cli/frame/command.h"

namespace emberline::act {
namespace {

using testing::Contains;
using testing::IsEmpty;

const Json to_others{{"targets", Json::array()}};
const Json catch_up{{"catch_up", true}};
const Json expired{{"expiry", "expired"}};
const Json unproven{{"verdict", "unproven"}, {"authenticated", false}};
const Json unjudged{{"verdict", "unknown"}};
const Json no_age{{"age_s", nullptr}, {"age_max_s", nullptr}};
const Json may_have_expired{{"expiry", "unknown"}, {"age_s", nullptr}, {"age_max_s", nullptr}};

Json aged(double age_s, double waited_s = 0) {
    return {{"age_min_s", age_s - 1}, {"age_max_s", age_s}, {"waited_s", waited_s}};
}

Json both(Json fields, const Json& more) {
    fields.update(more);
    return fields;
}

struct Sent {
    std::string text;
    Json fields = Json::object();
};

// Of a running gate that gets these at once.
Words reports_on(const std::vector<Sent>& commands) {
    UnitRig gate;
    for (const Sent& sent : commands) {
        gate.add(sent.text, sent.fields);
    }
    gate.step();
    EXPECT_EQ(std::ssize(gate.moves), std::ranges::count_if(gate.reports, [](const auto& report) {
                  return report.ends_with("done");
              }));
    return gate.reports;
}

TEST(Gate, ObeysOnlyTheNewestCommandAndAnswersAll) {
    EXPECT_EQ(reports_on({{"close"}, {"open"}, {"Close: gate 4\r\n"}}),
              (Words{"3 done", "2 superseded", "1 superseded"}));
}

TEST(Gate, IgnoresWhatIsOverriddenOrForged) {
    EXPECT_EQ(reports_on({{"open"},
                          {"close", {{"verdict", "overridden"}}},
                          {"close", {{"verdict", "forged"}, {"authenticated", false}}}}),
              Words{"1 done"});
}

TEST(Gate, NeverObeysLaterWhatItHasPassedOver) {
    UnitRig gate;
    gate.add("close", unproven);
    gate.step();
    gate.log[0].update({{"verdict", "applies"}, {"authenticated", true}});
    gate.restart();
    gate.step();
    EXPECT_EQ(gate.reports, Words{"1 not authenticated"});
}

TEST(Gate, DoesNotReadTheLogAgain) {
    UnitRig gate;
    for (int count = 0; count < 1000; ++count) {
        gate.add("other", to_others);
    }
    gate.step_at({0, 1, 2});
    EXPECT_EQ(gate.entries_read, 1000U);
}

TEST(Gate, ALaterCommandThatIsDoubtfulBarsAnOpenButNoClose) {
    for (const auto& [later, reason] : {std::pair{Sent{"evacuate north"}, "2 not understood"},
                                        {Sent{"gate shut"}, "2 not understood"},
                                        {Sent{"close", unjudged}, "2 cannot tell if it applies"},
                                        {Sent{"close", unproven}, "2 not authenticated"},
                                        {Sent{"open", unjudged}, "2 cannot tell if it applies"},
                                        {Sent{"open", unproven}, "2 not authenticated"},
                                        {Sent{"open 5=9"}, "2 no time for this unit"},
                                        {Sent{"close", expired}, "2 too old"}}) {
        EXPECT_EQ(reports_on({{"close"}, later}), (Words{"1 done", reason}));
        EXPECT_EQ(reports_on({{"open"}, later}), (Words{reason, "1 superseded"}));
    }
}

TEST(Gate, AnOpenThatIsNotObeyedBarsAnEarlierOpenAndNoClose) {
    const Json unknown_wait = both(no_age, {{"waited_s", 255}});
    for (const Json& late :
         {expired, aged(92, 1), aged(91, 66), unknown_wait, both(no_age, expired),
          both(unknown_wait, {{"long_wait_s", 300}}), both(aged(81, 80), {{"stamp", 1012}})}) {
        EXPECT_EQ(reports_on({{"open"}, {"open", late}}), (Words{"2 too old", "1 superseded"}));
        for (const Json& close : {aged(13), aged(91), no_age, unknown_wait}) {
            EXPECT_EQ(reports_on({{"close", close}, {"open", late}}), (Words{"1 done", "2 too old"}));
        }
    }
    EXPECT_EQ(reports_on({{"close", aged(25)}, {"open", aged(50, 25)}}), (Words{"2 done", "1 superseded"}));
}

TEST(Gate, ThatWasOffClosesThoughAForgedUnprovenExpiredOrMistypedOpenFollows) {
    const Json forged{{"verdict", "forged"}, {"authenticated", false}};
    for (const Sent& later :
         {Sent{"open", forged}, {"open", unproven}, {"open", expired}, {"opne"}, {"gate opne"}}) {
        UnitRig gate;
        gate.add("open");
        gate.step();
        gate.log[0].update(catch_up);
        gate.add("close", both(catch_up, aged(300)));
        gate.add(later.text, both(both(catch_up, aged(200)), later.fields));
        gate.reboot();
        gate.step_at({300, 306, 330, 400});
        EXPECT_EQ(gate.moves, (Words{"open", "close"})) << later.text << later.fields;
    }
}

TEST(Gate, PassesOverWhatIsSupersededAtItsUnit) {
    const Json superseded{{"superseded_at", {4}}};
    EXPECT_EQ(reports_on({{"close"}, {"open", superseded}}), Words{"1 done"});
    EXPECT_EQ(reports_on({{"open"}, {"close", both(superseded, unproven)}}), Words{"1 done"});
}

TEST(Gate, ASwappedGateTakesALastCloseAndSaysNothingOfTheOldUnitsMoves) {
    UnitRig gate;
    gate.add("close");
    gate.add("open");
    gate.add("close", aged(86400));
    gate.swap();
    gate.step_at({0, 4});
    EXPECT_THAT(gate.moves, IsEmpty()) << "a later command may be on its way";
    gate.step_at({6, 7});
    EXPECT_EQ(gate.moves, Words{"close"});
    EXPECT_EQ(gate.reports, Words{"3 done"});
}

TEST(Gate, ASwappedGateFailsALastOpenAndTakesNoCloseThatTheOldUnitMayHaveUndone) {
    for (const Json& fields : {Json::object(), aged(86400), expired, may_have_expired, aged(500, 80)}) {
        UnitRig gate;
        gate.add("close");
        gate.add("open", fields);
        gate.swap();
        gate.step_at({0, 6, 30, 60});
        gate.reboot();
        gate.step_at({70, 76, 100});
        EXPECT_EQ(std::tuple(gate.moves, gate.reports, gate.state),
                  std::tuple(Words{}, Words{"2 older than this unit"}, "unknown"));
        gate.add("open");
        gate.step();
        EXPECT_EQ(gate.moves, Words{"open"});
    }
}

TEST(Gate, RestoresItsOwnOpenThoughItsNodeHasBeenEmptied) {
    UnitRig gate;
    gate.add("open");
    gate.step();
    gate.log[0]["before_installation"] = true;
    gate.reboot();
    gate.step_at({0, 6, 30});
    EXPECT_EQ(gate.moves, Words(2, "open"));
}

TEST(Gate, ANewIncidentDropsItsPositionAndItsTimedCommandsAndMovesNothing) {
    for (const std::string last : {"open", "close"}) {
        UnitRig gate;
        gate.add(last);
        gate.add("open *=600");
        gate.add("close *=900");
        gate.step();
        gate.add("open", unproven);
        gate.add("incident", to_others);
        gate.status["incident_began_at"] = 5;
        gate.step();
        EXPECT_EQ(gate.state, last);
        gate.status["mesh_time"] = 1000;
        gate.reboot();
        gate.step_at({1000, 1006, 1030});
        EXPECT_EQ(std::pair(gate.moves, gate.reports), std::pair(Words{last}, Words{"1 done"}));
        gate.add("close");
        gate.step();
        EXPECT_EQ(gate.reports.back(), "6 done");
    }
}

TEST(Gate, ARestartedGateTakesThePositionThatItMissedAndRepeatsNothing) {
    for (const auto restart : {&UnitRig::restart, &UnitRig::restart_node}) {
        UnitRig gate;
        gate.add("close");
        gate.step();
        std::invoke(restart, gate);
        gate.step();
        gate.add("open", aged(3600));
        std::invoke(restart, gate);
        gate.step();
        EXPECT_EQ(gate.moves, (Words{"close", "open"}));
    }
}

TEST(Gate, EachBootOfItsMachineRepeatsTheLastMoveOnceNothingIsOnItsWay) {
    UnitRig gate;
    gate.add("open");
    gate.step();
    gate.reboot();
    gate.step_at({0, 4});
    EXPECT_EQ(std::pair(gate.moves, gate.state), std::pair(Words{"open"}, std::string{"unknown"}));
    gate.step_at({6, 7});
    gate.restart();
    gate.step_at({8, 30});
    EXPECT_EQ(std::pair(gate.moves, gate.state), std::pair(Words{"open", "open"}, std::string{"open"}));
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(Gate, ABootRepeatsAnOpenOnlyIfThatIsKnownToBeTheLastWord) {
    for (const bool is_cut_off : {false, true}) {
        for (const Words& moves : {Words{"open"}, Words{"close", "close"}}) {
            UnitRig gate;
            gate.add(moves.front());
            gate.step();
            gate.add("close", expired);
            gate.status["caught_up"] = !is_cut_off;
            gate.reboot();
            gate.step_at({0, 6, 21, 60});
            EXPECT_EQ(gate.moves, moves);
        }
    }
}

TEST(Gate, ABootThatRepeatsNoMoveLeavesThePositionUnknown) {
    UnitRig gate;
    gate.add("open");
    gate.step();
    gate.add("close", expired);
    gate.step();
    gate.reboot();
    gate.step_at({0, 6, 30});
    EXPECT_EQ(std::pair(gate.moves, gate.state), std::pair(Words{"open"}, std::string{"unknown"}));
}

TEST(Gate, AUnitThatIsGivenAnotherIdTakesThatGatesPosition) {
    UnitRig gate;
    gate.add("close", to_others);
    gate.add("open");
    gate.step();
    std::swap(gate.log[0]["targets"], gate.log[1]["targets"]);
    gate.status["node"] = 5;
    gate.reboot();
    gate.step_at({0, 6, 30});
    EXPECT_EQ(gate.moves, (Words{"open", "close"}));
}

TEST(Gate, ACloseThatFailedIsTriedOnceAtEachBoot) {
    UnitRig gate;
    gate.program_failure = "stuck";
    gate.add("close");
    gate.step_at({0, 6, 30});
    gate.reboot();
    gate.step_at({31, 37, 60, 90});
    EXPECT_EQ(gate.moves.size(), 2U);
    gate.program_failure.clear();
    gate.reboot();
    gate.step_at({91, 97, 120});
    EXPECT_EQ(std::pair(gate.moves, gate.state), std::pair(Words(3, "close"), std::string{"close"}));
}

TEST(Gate, ALateOpenWaitsEvenIfItsNodeNeverKnewThatItWasAway) {
    UnitRig gate;
    gate.step_at({6});
    gate.add("open", both(catch_up, aged(30)));
    gate.step_at({40, 44});
    gate.add("close", both(catch_up, aged(20)));
    gate.step();
    EXPECT_EQ(gate.moves, Words{"close"});
}

TEST(Gate, AnOpenAtASetTimeNeedsAMeshThatCouldHaveCalledItOff) {
    for (const Json& trouble : {Json{{"cut_off", true}}, Json{{"pause", "voters"}}, Json::object()}) {
        UnitRig gate;
        gate.add(R"({"action": "open", "start_s": 600})");
        gate.step();
        gate.status.update(trouble);
        for (const double time_s : {600, 603}) {
            gate.status["mesh_time"] = time_s;
            gate.step_at({time_s});
        }
        EXPECT_EQ(gate.reports, Words{trouble.empty() ? "1 done" : "1 too late"});
    }
}

TEST(Gate, AnOpenAtASetTimeAsksForEvidenceAndWaitsForIt) {
    for (const auto& [evidence_s, report] : {std::pair{599, "1 too late"}, {600, "1 done"}}) {
        UnitRig gate;
        const auto step = [&](int time_s, int worked_s) {
            gate.status.update({{"mesh_time", time_s}, {"evidence_age_s", time_s - worked_s}});
            gate.step_at({static_cast<double>(time_s)});
        };
        gate.add(R"({"action": "open", "start_s": 600})");
        step(599, 560);
        EXPECT_EQ(gate.evidence_requests, 0U);
        step(600, 560);
        EXPECT_EQ(gate.evidence_requests, 2U);  // one at each look after the first
        EXPECT_EQ(gate.moves, Words{});
        step(601, evidence_s);
        step(603, evidence_s);
        EXPECT_EQ(gate.reports, Words{report});
    }
}

TEST(Gate, ACloseAtASetTimeNeedsNoEvidence) {
    UnitRig gate;
    gate.add(R"({"action": "close", "start_s": 600})");
    gate.status.update({{"mesh_time", 600}, {"evidence_age_s", 90}});
    gate.step_at({600});
    EXPECT_EQ(gate.moves, Words{"close"});
    EXPECT_EQ(gate.evidence_requests, 0U);
}

TEST(Gate, ARunningGateRefusesAnOpenThatComesLateAndARestartDoesNotUndoThat) {
    UnitRig gate;
    gate.add("open", aged(61));
    gate.step();
    gate.restart();
    gate.step();
    EXPECT_EQ(gate.reports, Words{"1 too old"});
}

TEST(Gate, OnASlowRadioAnOpenMayBeAsMuchOlder) {
    UnitRig gate;
    gate.status["radio"]["slowdown"] = 4;
    gate.add("open", aged(200));
    gate.step();
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(Gate, OnlyALiveEntryAtOrAfterACommandShowsThatNothingSupersedesIt) {
    const Json old_map = both(to_others, catch_up);
    EXPECT_EQ(reports_on({{"close"}, {"map", old_map}, {"map", old_map}}), Words{"1 done"});
    EXPECT_EQ(reports_on({{"close", catch_up}, {"map", to_others}, {"map", old_map}}), Words{"1 done"});
    EXPECT_THAT(reports_on({{"map", to_others}, {"open", catch_up}}), IsEmpty());
}

TEST(Gate, ACloseThatIsRepeatedWaitsNoLonger) {
    UnitRig gate;
    gate.status["backlog"] = 9;
    for (const double time_s : {0, 12}) {
        gate.add("close", catch_up);
        gate.step_at({time_s});
    }
    EXPECT_THAT(gate.reports, IsEmpty());
    gate.step_at({21});
    EXPECT_THAT(gate.reports, Contains("2 done"));
}

TEST(Gate, ALateOpenWaitsForWhatTheNodeCannotSave) {
    UnitRig gate;
    gate.add("open", catch_up);
    gate.status["newest_index"] = 2;
    gate.step_at({0, 30});
    EXPECT_THAT(gate.reports, IsEmpty());
}

TEST(Gate, APauseHoldsACloseOnlyForAWhile) {
    for (const auto& [text, missing, moves] :
         {std::tuple{"close", 0, 1U}, {"close", 1, 1U}, {"open", 0, 0U}}) {
        UnitRig gate;
        gate.add(text, catch_up);
        gate.status.update({{"pause", "voters"}, {"entries_missing", missing}});
        gate.step_at({0, 19});
        EXPECT_THAT(gate.moves, IsEmpty());
        gate.step_at({21});
        EXPECT_EQ(gate.moves.size(), moves);
    }
}

TEST(Gate, OnUnknownExpiryOrAgeItClosesAtOnce) {
    EXPECT_EQ(reports_on({{"close", may_have_expired}}), Words{"1 done"});
    EXPECT_EQ(reports_on({{"close", no_age}}), Words{"1 done"});
    EXPECT_EQ(reports_on({{"open", may_have_expired}, {"close"}}), (Words{"2 done", "1 superseded"}));
}

TEST(Gate, OnUnknownExpiryOrAgeItDoesNotOpenButTellsTheSenderSoon) {
    for (const auto& [fields, report] :
         {std::pair{may_have_expired, "1 may have expired"}, {no_age, "1 age unknown"}}) {
        UnitRig gate;
        gate.add("open", fields);
        gate.step_at({0, 19});
        EXPECT_THAT(gate.reports, IsEmpty());
        gate.step_at({21});
        EXPECT_EQ(gate.reports, Words{report});
        EXPECT_THAT(gate.moves, IsEmpty());
    }
}

TEST(Gate, AnOpenWhoseAgeComesLateWaitsForWhatItsNodeMayHaveMissed) {
    UnitRig gate;
    gate.add("close", both(catch_up, no_age));
    gate.add("open", both(catch_up, may_have_expired));
    gate.step_at({0, 6, 7});
    gate.log[1].update({{"expiry", "live"}, {"age_max_s", 9}});
    gate.step_at({8, 12});
    EXPECT_THAT(gate.reports, IsEmpty());
    gate.step_at({14});
    EXPECT_EQ(gate.reports, (Words{"2 done", "1 superseded"}));
}

// Lets the event happen once, as the first move begins.
void as_move_begins(UnitRig& gate, std::function<void()> event) {
    gate.add("close");
    gate.step();
    gate.reports.clear();
    gate.before = [event = std::move(event)](const std::string& target) mutable {
        if (event && target.ends_with("guess=unknown")) {
            std::exchange(event, nullptr)();
        }
    };
}

TEST(Gate, AnOpenYieldsToACloseThatCameMeanwhileButNotTheOtherWayRound) {
    for (const auto& [first, later, reports] : {std::tuple{"open", "close", Words{"3 done", "2 superseded"}},
                                                {"close", "open", Words{"2 done", "3 done"}}}) {
        UnitRig gate;
        as_move_begins(gate, [&gate, text = later] { gate.add(text); });
        gate.add(first);
        gate.step_at({0, 0});
        EXPECT_EQ(gate.reports, reports);
    }
}

TEST(Gate, AnOpenThatGrowsTooOldWhileItsNodeIsSlowIsNotObeyed) {
    for (const Sent& sent : {Sent{"open", aged(61)}, {"open", expired}}) {
        UnitRig gate;
        as_move_begins(gate, [&] { gate.log[1].update(sent.fields); });
        gate.add(sent.text);
        gate.step_at({0, 0});
        EXPECT_EQ(gate.reports, Words{"2 too old"});
        EXPECT_EQ(gate.state, "close");
    }
}

TEST(Gate, AfterALongAbsenceTheNewestReportGoesFirstAndAllFitOneFlood) {
    const Words reports = reports_on(std::vector<Sent>(300, {"close"}));
    EXPECT_EQ(reports.front(), "300 done");
    EXPECT_EQ(reports.size(), 64U);
    EXPECT_THAT(std::ranges::count_if(reports, [](const auto& one) { return one.ends_with("superseded"); }),
                testing::AllOf(testing::Gt(0), testing::Le(16)));
}

TEST(Gate, ACloseDoesNotWaitForOldReportsOnASlowCard) {
    UnitRig gate;
    gate.before = [&](const std::string& target) { gate.now_s += target.starts_with("/v1/log/") ? 1 : 0; };
    for (int count = 0; count < 64; ++count) {
        gate.add("open");
    }
    gate.step();
    gate.add("close");
    for (int count = 0; count < 64; ++count) {
        gate.step();
    }
    EXPECT_LT(std::ranges::find(gate.reports, "65 done") - gate.reports.begin(), 5);
    EXPECT_EQ(gate.reports.size(), 65U);
}

TEST(Gate, AReportCarriesTheNewPosition) {
    UnitRig gate;
    gate.add("open");
    gate.step();
    EXPECT_EQ(gate.state_reported, "open");
    gate.program_failure = "stuck";
    gate.add("close");
    gate.step();
    EXPECT_EQ(gate.reports, (Words{"1 done", "2 stuck"}));
    EXPECT_EQ(gate.state_reported, "unknown");
}

void kill_at(UnitRig& unit, const std::string& event) {
    const auto before = std::exchange(unit.before, [&](const std::string& what) {
        if (what.starts_with(event)) {
            throw std::logic_error("killed");
        }
    });
    EXPECT_THROW(unit.step(), std::logic_error);
    unit.before = before;
    unit.restart();
}

TEST(Gate, AKillLosesNoReport) {
    UnitRig gate;
    gate.add("open");
    kill_at(gate, "/v1/log/");
    gate.step();
    EXPECT_EQ(gate.moves, Words{"open"});
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(Gate, AMoveThatWasCutShortAndIsNotRepeatedLeavesThePositionUnknown) {
    UnitRig gate;
    gate.add("close");
    gate.step();
    gate.add("open");
    kill_at(gate, "run");
    gate.log[1].update(expired);
    gate.step();
    EXPECT_EQ(gate.reports, (Words{"1 done", "2 interrupted"}));
    EXPECT_EQ(gate.state, "unknown");
}

TEST(Gate, AnOpenThatWasCutShortIsFinishedOrSaysThatItMayHaveMoved) {
    for (const bool is_followed : {false, true}) {
        UnitRig gate;
        gate.add("open");
        kill_at(gate, "run");
        gate.restart();
        if (is_followed) {
            gate.add("close");
        }
        gate.step();
        EXPECT_EQ(gate.reports, (is_followed ? Words{"2 done", "1 interrupted"} : Words{"1 done"}));
        gate.reboot();
        gate.step_at({0, 6});
        const std::string last = is_followed ? "close" : "open";
        EXPECT_EQ(gate.moves, (Words{"open", last, last}));
    }
}

TEST(Gate, AFullCardStopsNoMoveAndRepeatsNone) {
    UnitRig gate;
    gate.can_save = false;
    gate.add("close");
    gate.step_at({0, 1});
    EXPECT_EQ(gate.moves, Words{"close"});
}

TEST(Gate, AnAnswerWithoutItsLastLineIsNotTakenForTheWhole) {
    UnitRig gate;
    gate.add("open");
    gate.cuts_answers = true;
    EXPECT_THROW(gate.step(), CommandFailure);
    EXPECT_THAT(gate.moves, IsEmpty());
}

TEST(Gate, GoesBackOnlyAsFarAsTheHistoriesDifferAndRestoresNoOpenThere) {
    for (const auto& [missed, reports] :
         {std::pair{"close", Words{"2 done"}}, {"open", Words{"2 too old"}}}) {
        UnitRig gate;
        for (const char* const text : {"open", "open", "close"}) {
            gate.add(text);
            gate.step();
        }
        gate.reports.clear();
        gate.log.resize(1);
        gate.history = "b";
        gate.add(missed, aged(600));
        gate.restart();
        gate.step();
        EXPECT_EQ(gate.reports, reports);
    }
}

TEST(Gate, LeavesAnotherTopicsCommandsAlone) {
    UnitRig gate;
    gate.add("open");
    gate.add("sound");
    gate.add(R"({"topic": "pump", "action": "close"})");
    gate.add("flash", {{"zone", "west"}});
    gate.add(
        "flash",
        {{"wording", {{"zones", Words{"north", "south"}}, {"members", {4}}, {"numbered", Json::array()}}}});
    gate.add("close", {{"topic", "message"}});
    gate.add("close", {{"topic", "pump"}});
    gate.step();
    EXPECT_EQ(gate.reports, Words{"1 done"});
    EXPECT_EQ(gate.state, "open");
}

}  // namespace
}  // namespace emberline::act
