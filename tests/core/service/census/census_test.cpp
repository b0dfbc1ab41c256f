#include "core/service/census/census.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <deque>
#include <ranges>

#include "core/transport/mac/link_layer.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId console{1};
constexpr NodeId gate{7};

UnitReport closed_at(std::uint8_t battery) {
    return {.state = {battery, "closed"}};
}

// One node's census, with the test in the place of its neighbours.
class CensusRig {
public:
    CensusRig(NodeId id, Role role) : config{.id = id, .role = role, .nodes_at_founding = 4} {}

    void hear(NodeId sender, const CensusPiggyback& rider) {
        census.hear_rider(now, time(), sender, {}, encode_rider(rider));
    }

    // All that it says meanwhile.
    std::vector<CensusPiggyback> run_for(Duration length) {
        std::vector<CensusPiggyback> said;
        for (const Instant end = now + length; now < end; now += 50ms) {
            census.look(now, time());
            if (census.wants_own_slot(now)) {
                said.push_back(decode_rider(census.rider(now, time())).value());
            }
        }
        return said;
    }

    // Its last word on itself, when nobody acknowledges it.
    std::optional<UnitReport> answer(Stamp since) {
        hear(console, {.call = {time(), console, since}});
        return run_for(100s).back().answers.at(config.id);
    }

    [[nodiscard]] Stamp time() const { return now.time_since_epoch() / stamp_tick; }

    NodeConfig config;
    GossipStore gossip;
    UnitReport own;
    Instant now{10s};
    Census census{{.config = config,
                   .gossip = gossip,
                   .own_report = [this] { return own; },
                   .radio = [](Instant) { return TransportStatus{.neighbours = 9}; },
                   .units = [this] { return config.roster; }},
                  Seed{1}};
};

RC_GTEST_PROP(CensusCodec, EveryFieldComesBack, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    const std::array<CensusCall, 2> calls{{{90'000, console}, {90'000, console, 80'000}}};
    CensusPiggyback rider{.call = calls.at(random.below(calls.size())),
                          .place = {2, census_level_max},
                          .forwarder = random.chance(0.5),
                          .wants_result = random.chance(0.5),
                          .has_more = random.chance(0.5),
                          .parent = gate,
                          .serial = static_cast<std::uint8_t>(seed),
                          .detours = census_detours_max,
                          .acknowledgements = {{NodeId{65535}, 255}}};
    const std::array<std::optional<UnitReport>, 4> reports{
        std::nullopt, closed_at(100),
        UnitReport{.index = 9, .receipt = ReceiptState::done, .identity = {{3, InstallationNonce{65535}}}},
        UnitReport{{.topics = {{"gate", true, true, 7, LogMark{5}, ReceiptState::failed, "iced"},
                               {"siren", false, false, 9, {}, ReceiptState::failed, "jammed"},
                               {"light"}}},
                   9,
                   ReceiptState::failed,
                   "jammed"}};
    for (std::uint64_t left = random.below(40); left > 0; --left) {
        rider.answers[static_cast<NodeId>(1 + random.below(units_max))] =
            reports.at(random.below(reports.size()));
    }
    RC_ASSERT(decode_rider(encode_rider(rider)) == rider);
    const CensusResult result{rider.call, true, rider.answers, static_cast<Stamp>(random.below(9000))};
    RC_ASSERT(read_census_notice(census_notice(result)) == result);
}

RC_GTEST_PROP(CensusCodec, AnyReportOfLinksComesBackAndFitsAFrame, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    std::map<NodeId, SurveyedLink> links;
    for (std::uint64_t left = random.below(neighbours_max + 1); left > 0; --left) {
        const auto from = static_cast<NodeId>(1 + random.below(units_max));
        links[from] = {from, static_cast<float>(random.below(32)), random.chance(0.5)};
    }
    UnitReport report{
        .identity = {{3, InstallationNonce{65535}}},
        .links = {.id = gate, .is_voter = true, .is_crowded = true, .barred = 0xFF, .fixed = 3}};
    std::ranges::copy(links | std::views::values, std::back_inserter(report.links.links));
    const CensusPiggyback rider{.call = {.at = 90'000, .caller = console, .only_links = true},
                                .answers = {{gate, report}}};
    RC_ASSERT(decode_rider(encode_rider(rider)) == rider);
    RC_ASSERT(encode_rider(rider).size() <= census_rider_bytes_max);
}

TEST(CensusCodec, TheLargestRiderFitsAFrameBesideWhatHealthSays) {
    const Origin origin{.view = 1U << 24U, .key = 4095, .history = 0xFFFF};
    const auto body_bytes = [](std::size_t echoes, std::size_t consoles) {
        // A clock's name and date, three counts, and those whom it answers.
        const std::size_t health = (1 + echoes) * sizeof(ClockName) + 10 + consoles * sizeof(NodeId);
        BitWriter body;
        write_head(body, {.kind = FrameKind::rider, .committed_messages = std::uint64_t{1} << 35U});
        body.blob(Bytes(health + census_rider_bytes_max));
        return body.bytes().size();
    };
    EXPECT_LE(body_bytes(1, 4), introduced_bytes_max(origin));
    EXPECT_LE(body_bytes(4, 4), body_bytes_max(origin, LabelForm::brief));
}

TEST(Census, AReplacementDoesNotTakeTheOldUnitsAcknowledgementForItsOwn) {
    CensusRig old{gate, Role::relay};
    CensusRig replacement{gate, Role::relay};
    replacement.config.incarnation.generation = 1;
    const CensusCall call{old.time(), console};
    old.hear(console, {.call = call});
    replacement.hear(console, {.call = call});
    const std::uint8_t olds = old.run_for(3s).back().serial;
    const std::uint8_t own = replacement.run_for(3s).back().serial;
    replacement.hear(console, {.call = call, .acknowledgements = {{gate, olds}}});
    EXPECT_FALSE(replacement.run_for(3s).empty());
    replacement.hear(console, {.call = call, .acknowledgements = {{gate, own}}});
    EXPECT_TRUE(replacement.run_for(3s).empty());
}

TEST(LinkMap, AWeakLinkAConsoleOrASilentUnitIsNoSecondWay) {
    const auto id = [](int number) { return static_cast<NodeId>(number); };
    // A ring of 2, 3, 4 and 5, with console 1 in its middle. 5 and 2 barely hear each other.
    std::vector<SurveyedNode> reports{{.id = console, .is_console = true, .links = {{id(5)}}},
                                      {.id = id(2), .links = {{console}, {id(3)}, {id(5), 0, true}}},
                                      {.id = id(3), .links = {{id(2), 0, true}, {id(4)}}},
                                      {.id = id(4), .links = {{id(5)}}},
                                      {.id = id(5)}};
    using testing::ElementsAre;
    using testing::Pair;
    EXPECT_THAT(map_links(reports, {}).weak, ElementsAre(Pair(id(2), id(5))));
    EXPECT_THAT(map_links(reports, {}).single_points, ElementsAre(Pair(id(3), 1), Pair(id(4), 1)));
    EXPECT_THAT(map_links(reports, {id(3)}).apart, ElementsAre(id(2)));

    reports[1].links.push_back({gate});
    reports[4].links.push_back({gate});
    EXPECT_THAT(map_links(reports, {}).single_points, testing::IsEmpty())
        << "only the gate's answer was lost";
    EXPECT_EQ(map_links(reports, {gate}).single_points.size(), 2U);
}

TEST(Census, AUnitReportsOnlyWhatItsCallerLacks) {
    CensusRig unit{gate, Role::relay};
    unit.own = closed_at(80);
    const Stamp first = unit.time();
    EXPECT_EQ(unit.answer(0), closed_at(80));
    unit.own = closed_at(76);
    EXPECT_EQ(unit.answer(first), std::nullopt);
    unit.own = closed_at(75);
    const Stamp third = unit.time();
    EXPECT_EQ(unit.answer(first), closed_at(75));
    EXPECT_EQ(unit.answer(first), closed_at(75)) << "the last one may have been lost";
    EXPECT_EQ(unit.answer(third), std::nullopt);
}

TEST(Census, AUnitThatNobodyAcknowledgesGivesUp) {
    CensusRig unit{gate, Role::relay};
    std::ignore = unit.answer(0);
    EXPECT_THAT(unit.run_for(100s), testing::IsEmpty());
}

// A relay at level 2. Its child is at level 3, and its peer at its own.
class CensusRelay : public testing::Test {
protected:
    static constexpr NodeId parent{2};
    static constexpr NodeId peer{3};
    static constexpr NodeId child{4};

    CensusRelay() {
        relay.hear(parent, {.call = call, .place = {0, 1}});
        relay.hear(peer, {.call = call, .place = {0, 2}});
        relay.run_for(1s);
    }

    void hand_over(NodeId sender, std::uint8_t serial, const Answers& answers) {
        relay.hear(sender, {.call = call,
                            .place = {0, sender == child ? 3 : 2},
                            .parent = gate,
                            .serial = serial,
                            .detours = detours,
                            .answers = answers});
    }

    // All that this neighbour is handed meanwhile. No other acknowledges.
    Answers taken_by(NodeId taker, Duration length) {
        Answers taken;
        for (; length > 0s; length -= 50ms) {
            for (CensusPiggyback& said : relay.run_for(50ms)) {
                if (said.parent == taker) {
                    taken.merge(said.answers);
                    detours = std::max(detours, said.detours + (taker == parent ? 0 : 1));
                    relay.hear(taker, {.call = call,
                                       .place = {0, taker == parent ? 1 : 2},
                                       .acknowledgements = {{gate, said.serial}}});
                }
            }
        }
        return taken;
    }

    CensusRig relay{gate, Role::relay};
    CensusCall call{relay.time(), console};
    int detours = 0;  // as its neighbours count them
};

TEST_F(CensusRelay, ADetourCarriesAnyNumberOfBatches) {
    taken_by(peer, 20s);
    for (std::uint8_t id = 100; id < 200; ++id) {
        hand_over(child, id, {{NodeId{id}, std::nullopt}});
        ASSERT_TRUE(taken_by(peer, 2s).contains(NodeId{id}));
    }
}

TEST_F(CensusRelay, WhatItHasAcknowledgedOutlastsALongJam) {
    hand_over(child, 1, {{child, closed_at(9)}});
    relay.run_for(2min);
    EXPECT_LE(relay.run_for(3min).size(), 9U);
    EXPECT_EQ(taken_by(parent, 4min)[child], closed_at(9));
}

TEST(Census, ARowWhoseCallerIsGoneFallsSilentOnceTheCallHasEnded) {
    std::deque<CensusRig> row;
    for (int id = 2; id <= 9; ++id) {
        row.emplace_back(static_cast<NodeId>(id), Role::relay);
    }
    const auto frames_in = [&](Duration length) {
        int frames = 0;
        for (; length > 0s; length -= 50ms) {
            for (std::size_t from = 0; from < row.size(); ++from) {
                for (const CensusPiggyback& said : row[from].run_for(50ms)) {
                    ++frames;
                    for (const std::size_t to : {from - 1, from + 1}) {
                        if (to < row.size()) {
                            row[to].hear(row[from].config.id, said);
                        }
                    }
                }
            }
        }
        return frames;
    };
    row.front().hear(console, {.call = {row.front().time(), console}});
    frames_in(8min);
    EXPECT_GT(frames_in(2min + 1s), 0);
    EXPECT_EQ(frames_in(20min), 0);
}

TEST_F(CensusRelay, HavingGivenUpItsOwnAnswerItStillCarriesOthers) {
    relay.run_for(2min);
    hand_over(child, 1, {{child, closed_at(9)}});
    EXPECT_EQ(taken_by(parent, 4min)[child], closed_at(9));
}

TEST_F(CensusRelay, AChildThatRestartsMayUseASerialAgain) {
    hand_over(child, 1, {{NodeId{100}, std::nullopt}});
    hand_over(child, 1, {{NodeId{101}, std::nullopt}});
    EXPECT_TRUE(taken_by(parent, 20s).contains(NodeId{101}));
}

TEST_F(CensusRelay, ASecondCopyEndsHereUnlessADetourMayHaveBroughtItBack) {
    const Answers answer{{NodeId{100}, std::nullopt}};
    hand_over(child, 1, answer);
    ASSERT_TRUE(taken_by(parent, 20s).contains(NodeId{100}));
    hand_over(child, 2, answer);
    EXPECT_THAT(taken_by(parent, 20s), testing::IsEmpty());
    ++detours;
    hand_over(child, 3, answer);
    EXPECT_EQ(taken_by(parent, 20s), answer);
}

// Nodes in a row, each in reach of the next three either way. The first calls. Frames are lost, and never
// collide.
class Row {
public:
    static constexpr int size = 120;

    explicit Row(Seed seed) : random_(seed), rounds_(size) { join(0); }

    static NodeId id_at(int place) { return static_cast<NodeId>(place + 1); }

    // Returns the frames sent.
    int run_for(Duration time) {
        int frames = 0;
        for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
            for (int place = 0; place < size; ++place) {
                if (const auto said = rounds_[place] ? rounds_[place]->say(now_) : std::nullopt) {
                    ++frames;
                    send(place, *said);
                }
            }
        }
        return frames;
    }

    Answers gathered;
    std::set<std::pair<int, int>> unheard;  // senders and listeners

private:
    void join(int place) {
        rounds_[place].emplace(now_,
                               CensusRound::Setting{.call = {1, id_at(0)},
                                                    .self = id_at(place),
                                                    .own = {{id_at(place), closed_at(9)}},
                                                    .forwarder = true,
                                                    .nodes = size,
                                                    .width_hops = size / 2,
                                                    .neighbours = 6},
                               random_.split());
    }

    void send(int from, const CensusPiggyback& said) {
        for (int to = std::max(0, from - 3); to < std::min(size, from + 4); ++to) {
            if (to == from || unheard.contains({from, to}) || random_.chance(0.3)) {
                continue;
            }
            if (!rounds_[to]) {
                join(to);
            }
            rounds_[to]->hear(now_, id_at(from), said);
            if (to == 0) {
                rounds_[0]->stop_calling();  // it stands still
                gathered.insert(said.answers.begin(), said.answers.end());
            }
        }
    }

    Random random_;
    Instant now_;
    std::vector<std::optional<CensusRound>> rounds_;
};

TEST(CensusRound, AlongALongRowEveryAnswerArrivesInAFewFramesAndThenAllAreSilent) {
    constexpr int rows = 20;
    int frames = 0;
    for (std::uint64_t seed = 1; seed <= rows; ++seed) {
        Row row{Seed{seed}};
        frames += row.run_for(90s);
        EXPECT_EQ(row.gathered.size(), Row::size - 1) << seed;
        EXPECT_EQ(row.run_for(20s), 0) << seed;
    }
    EXPECT_LT(frames, 6 * Row::size * rows);
}

TEST(CensusRound, NoAnswerIsLostWhileLinksWorkOnlyOneWay) {
    for (std::uint64_t seed = 1; seed <= 200; ++seed) {
        Row row{Seed{seed}};
        row.run_for(20s);
        // Some nodes are heard by no nearer one, and so must hand their answers outwards.
        for (int place = 5 + static_cast<int>(seed % 7); place + 4 < Row::size; place += 7) {
            row.unheard.insert({{place, place - 1}, {place, place - 2}, {place, place - 3}});
        }
        row.run_for(3min);
        const auto unheard = std::exchange(row.unheard, {});
        row.run_for(4min);
        for (int place = 1; place < Row::size; ++place) {
            // Such a node may have given up its own answer.
            ASSERT_TRUE(row.gathered.contains(Row::id_at(place)) || unheard.contains({place, place - 1}))
                << seed;
        }
    }
}

TEST_F(CensusRelay, ABatchThatComesBackBeforeItsAcknowledgementIsNotLost) {
    taken_by(peer, 20s);
    const Answers answer{{NodeId{100}, std::nullopt}};
    hand_over(child, 1, answer);
    const std::uint8_t serial = relay.run_for(1s).back().serial;
    ++detours;
    hand_over(child, 2, answer);
    relay.hear(peer, {.call = call, .place = {0, 2}, .acknowledgements = {{gate, serial}}});
    EXPECT_EQ(taken_by(peer, 20s), answer);
}

TEST_F(CensusRelay, AnswersWithNoWayOutCircleEverMoreSlowlyAndAreNotLost) {
    hand_over(child, 1, {{child, closed_at(9)}});
    std::uint8_t circles = 0;
    for (int second = 0; second < 400; ++second) {
        for (const NodeId neighbour : {peer, child}) {
            if (const Answers back = taken_by(neighbour, 500ms); !back.empty()) {
                hand_over(neighbour, ++circles + 1, back);
            }
        }
    }
    EXPECT_LT(circles, 30);
    EXPECT_EQ(taken_by(parent, 2min)[child], closed_at(9));
}

TEST(Census, ACensusWhoseTimeRunsOutWhileAnswersComeCallsNobodySilent) {
    CensusRig caller{console, Role::console};
    caller.census.want(caller.now, caller.time(), false);
    const CensusCall call = caller.run_for(1s).at(0).call;
    for (std::uint16_t id = 100; id < 222; ++id) {
        caller.hear(
            gate,
            {.call = call, .place = {0, 1}, .parent = console, .answers = {{NodeId{id}, std::nullopt}}});
        caller.run_for(5s);
    }
    EXPECT_FALSE(caller.census.is_wanted());
    EXPECT_EQ(caller.census.status_of(NodeId{100}, caller.time()).heard, true);
    EXPECT_EQ(caller.census.status_of(NodeId{500}, caller.time()).heard, std::nullopt);
}

TEST(Census, ACensusGoesOnWhileANeighbourHandsOverWhatItHolds) {
    CensusRig caller{console, Role::console};
    caller.census.want(caller.now, caller.time(), false);
    CensusPiggyback batch{.call = caller.run_for(1s).at(0).call,
                          .place = {0, 1},
                          .has_more = true,
                          .parent = console,
                          .answers = {{gate, std::nullopt}}};
    for (int copies = 0; copies < 5; ++copies) {
        ++batch.serial;
        caller.hear(gate, batch);
        caller.run_for(15s);
        EXPECT_TRUE(caller.census.is_wanted());
    }
    caller.hear(gate, batch);
    caller.run_for(10s);
    EXPECT_FALSE(caller.census.is_wanted()) << "one that cannot hear the caller repeats itself for ever";
}

TEST(Census, TheLaterOfAReceiptsStateAndACensussIsShown) {
    CensusRig caller{console, Role::console};
    const auto shown_after_census = [&](Stamp called) {
        caller.census.hear_notice(caller.time(),
                                  census_notice({{called, NodeId{2}}, true, {{gate, closed_at(80)}}}));
        return caller.census.status_of(gate, caller.time()).state;
    };
    caller.census.hear_state(caller.time(), gate, {"open", 200});
    caller.census.hear_state(caller.time(), gate, {"overtaken on its way", 150});
    EXPECT_EQ(shown_after_census(100), (UnitState{80, "open"}));
    EXPECT_EQ(shown_after_census(300), closed_at(80).state);
}

TEST(Census, AReceiptEndsASilenceOnlyIfItIsTheLater) {
    CensusRig caller{console, Role::console};
    const auto is_heard_after_census = [&](Stamp called) {
        caller.census.hear_notice(caller.time(),
                                  census_notice({{called, NodeId{2}}, true, {{console, closed_at(80)}}}));
        return caller.census.status_of(gate, caller.time()).heard;
    };
    caller.census.hear_state(caller.time(), gate, {"open", 50});
    EXPECT_EQ(is_heard_after_census(100), false);
    caller.census.hear_state(caller.time(), gate, {"close", 200});
    EXPECT_EQ(caller.census.status_of(gate, caller.time()).heard, true);
    EXPECT_EQ(is_heard_after_census(300), false);
}

TEST(Census, OneForIdentitiesTellsAReaderNothingAndGivesWay) {
    CensusRig caller{console, Role::console};
    caller.census.fetch_identities(caller.now, caller.time());
    caller.hear(gate,
                {.call = caller.run_for(1s).at(0).call, .place = {0, 1}, .answers = {{gate, UnitReport{}}}});
    EXPECT_EQ(caller.census.status_of(gate, caller.time()).heard, std::nullopt);
    caller.census.want(caller.now, caller.time(), false);
    EXPECT_FALSE(caller.run_for(1s).at(0).call.only_identities);
}

TEST(Census, ASurveyHoldsUpAWatcherButNobodyWhoWaitsAndIsCalledAgainAfterwards) {
    CensusRig caller{console, Role::console};
    caller.census.want_survey();
    ASSERT_TRUE(caller.run_for(1s).at(0).call.only_links);
    caller.census.want(caller.now, caller.time(), false);
    EXPECT_TRUE(caller.run_for(2s).at(0).call.only_links);
    caller.census.want(caller.now, caller.time(), true);
    EXPECT_FALSE(caller.run_for(1s).at(0).call.only_links);
    EXPECT_TRUE(caller.run_for(3min).back().call.only_links);
    EXPECT_EQ(caller.census.take_survey().size(), 1U);
    EXPECT_THAT(caller.run_for(3min), testing::IsEmpty());
}

TEST(Census, ACallFromTheFutureOrFromLongAgoIsIgnored) {
    CensusRig unit{gate, Role::relay};
    unit.now += 1h;
    unit.hear(console, {.call = {unit.time() + 1000, console}});
    unit.hear(console, {.call = {1, console}});
    EXPECT_THAT(unit.run_for(10s), testing::IsEmpty());
}

TEST(Census, ASkippedHelloIsSaidAgain) {
    CensusRig caller{console, Role::console};
    caller.census.want(caller.now, caller.time(), false);
    const Bytes call = caller.census.rider(caller.now, caller.time());
    caller.census.on_send_skipped(caller.now + 1ms);
    EXPECT_EQ(caller.census.rider(caller.now + 20ms, caller.time()), call);
}

TEST(Census, NoChangeSaysNothingToAConsoleThatMissedTheChange) {
    CensusTable table;
    table.take({100, console, 0}, {{gate, closed_at(80)}});
    table.take({300, console, 200}, {{gate, std::nullopt}});
    table.finish({300});
    EXPECT_EQ(table.rows().at(gate).heard, 300);
    EXPECT_EQ(table.rows().at(gate).reported, 100);
    EXPECT_EQ(table.reported(), 100) << "so its own call reaches back that far";
    table.take({400, console, 100}, {{gate, std::nullopt}});
    EXPECT_EQ(table.rows().at(gate).reported, 400);
    table.take({500, console, 0}, {{gate, std::nullopt}});
    EXPECT_EQ(table.rows().at(gate).report, UnitReport{}) << "it has restarted, and has no state";
}

TEST(Census, NothingIsKnownBeforeACensusHasEndedNorTwoMinutesAfterItsCall) {
    CensusRig caller{console, Role::console};
    const auto heard = [&](NodeId unit) { return caller.census.status_of(unit, caller.time()).heard; };
    caller.census.want(caller.now, caller.time(), false);
    caller.hear(
        gate, {.call = caller.run_for(1s).front().call, .place = {0, 1}, .answers = {{gate, std::nullopt}}});
    EXPECT_EQ(heard(gate), true);
    EXPECT_EQ(heard(NodeId{8}), std::nullopt);
    caller.run_for(118s);
    EXPECT_EQ(heard(gate), true);
    EXPECT_EQ(heard(NodeId{8}), false);
    EXPECT_TRUE(caller.gossip.notices().empty()) << "no other console wanted the result";
    caller.run_for(2s);
    EXPECT_EQ(heard(gate), std::nullopt);
    EXPECT_EQ(heard(NodeId{8}), std::nullopt);
}

TEST(Census, AResultFromTheOtherSideOfACutCallsNobodySilent) {
    CensusRig watcher{console, Role::console};
    CensusResult result{{watcher.time() - 1, NodeId{2}}, true, {{NodeId{2}, std::nullopt}}};
    watcher.census.hear_notice(watcher.time(), census_notice(result));
    EXPECT_EQ(watcher.census.status_of(NodeId{2}, watcher.time()).heard, true);
    EXPECT_EQ(watcher.census.status_of(gate, watcher.time()).heard, std::nullopt);
    ++result.call.at;
    result.answers[console] = std::nullopt;
    watcher.census.hear_notice(watcher.time(), census_notice(result));
    EXPECT_EQ(watcher.census.status_of(gate, watcher.time()).heard, false);
}

RC_GTEST_PROP(Census, WhateverItHearsItsRidersFitAFrame, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    CensusRig unit{gate, random.chance(0.5) ? Role::console : Role::relay};
    unit.now += 100h;
    unit.own = {{100, std::string(32, 's')}, 1U << 30U, ReceiptState::failed, std::string(32, 'r')};
    const Stamp called = unit.time();
    const auto any_node = [&] { return static_cast<NodeId>(random.chance(0.3) ? 7 : 1 + random.below(40)); };
    for (int round = 0; round < 30; ++round) {
        for (std::uint64_t left = random.below(20); left > 0; --left) {
            unit.hear(any_node(),
                      {.call = {called, any_node(), 1},
                       .place = {static_cast<int>(random.below(2)), static_cast<int>(random.below(1024))},
                       .parent = any_node(),
                       .serial = static_cast<std::uint8_t>(random.below(3)),
                       .answers = {{any_node(), unit.own}, {any_node(), std::nullopt}},
                       .acknowledgements = {{any_node(), random.below(3)}}});
        }
        if (unit.config.role == Role::console && random.chance(0.1)) {
            unit.census.want(unit.now, unit.time(), true);
        }
        for (const CensusPiggyback& said : unit.run_for(3s)) {
            RC_ASSERT(encode_rider(said).size() <= census_rider_bytes_max);
        }
    }
}

TEST(Census, AResultThatOutgrowsANoticeLosesItsReportsAndThenIsNotShared) {
    for (const std::size_t units : {20U, 600U, 9000U}) {
        CensusRig caller{console, Role::console};
        caller.census.want(caller.now, caller.time(), false);
        CensusPiggyback rider{.call = caller.run_for(1s).front().call,
                              .place = {0, 1},
                              .wants_result = true,
                              .parent = console};
        for (std::size_t id = 2; id <= units; ++id) {
            rider.answers[static_cast<NodeId>(id)] = closed_at(80);
        }
        caller.hear(gate, rider);
        caller.run_for(40s);
        ASSERT_EQ(caller.gossip.notices().size(), units < 9000 ? 1U : 0U);
        for (const auto& [key, notice] : caller.gossip.notices()) {
            const CensusResult result = read_census_notice(notice).value();
            EXPECT_EQ(result.answers.size(), units);
            EXPECT_EQ(result.has_reports, units == 20);
        }
    }
}

TEST(Census, AUnitThatRestartsDuringACensusReportsAgainInTheNext) {
    CensusRig unit{gate, Role::relay};
    unit.own = closed_at(20);
    const Stamp before_boot = unit.time() - 100;
    unit.run_for(1s);
    unit.hear(console, {.call = {before_boot, console}});
    unit.run_for(100s);
    EXPECT_EQ(unit.answer(before_boot), closed_at(20)) << "the caller kept what its last boot had answered";
}

TEST(Census, AUnitThatMissedItsCallersLastCensusReportsInFull) {
    CensusRig unit{gate, Role::relay};
    unit.own = closed_at(20);
    std::ignore = unit.answer(0);
    const Stamp missed = unit.time() - 100;
    EXPECT_EQ(unit.answer(missed), closed_at(20));
}

TEST(Census, WhoeverWaitsGetsTheStateOfAUnitWhoseLastAnswerWasLost) {
    CensusRig caller{console, Role::console};
    const auto answer = [&](Answers answers) {
        const CensusCall call = caller.run_for(2s).at(0).call;
        caller.hear(gate, {.call = call, .place = {0, 1}, .parent = console, .answers = std::move(answers)});
        while (caller.census.table().finished() < call.at) {
            caller.run_for(50ms);
        }
        return call;
    };
    const auto ask = [&] {
        caller.run_for(60s);
        caller.census.want(caller.now, caller.time(), true);
    };
    ask();
    const CensusCall first = answer({{gate, closed_at(90)}});
    ask();
    answer({});
    answer({});
    ask();
    answer({{gate, std::nullopt}});
    ASSERT_TRUE(caller.census.is_wanted());
    EXPECT_EQ(answer({{gate, closed_at(20)}}).since, first.at);
    EXPECT_FALSE(caller.census.is_wanted());
    EXPECT_EQ(caller.census.status_of(gate, caller.time()).state, closed_at(20).state);
}

TEST(Census, WhoeverWaitsHearsThatAUnitIsSilentOnlyOnceItHasMissedTwoCalls) {
    CensusRig caller{console, Role::console};
    caller.config.roster = {console, gate, NodeId{8}, NodeId{9}};
    caller.census.want(caller.now, caller.time(), true);
    for (const NodeId unit : {gate, NodeId{8}}) {
        ASSERT_TRUE(caller.census.is_wanted());
        const CensusCall call = caller.run_for(2s).at(0).call;
        caller.hear(unit, {.call = call, .place = {0, 1}, .answers = {{unit, std::nullopt}}});
        while (caller.census.table().finished() < call.at) {
            caller.run_for(50ms);
        }
    }
    EXPECT_EQ(caller.census.status_of(gate, caller.time()).heard, true);
    EXPECT_EQ(caller.census.status_of(NodeId{8}, caller.time()).heard, true);
    EXPECT_EQ(caller.census.status_of(NodeId{9}, caller.time()).heard, false);
}

// Two consoles far apart. The second hears the first's call and its notices, and none of the answers.
class SlowCensus : public testing::Test {
protected:
    SlowCensus() {
        caller.census.want(caller.now, caller.time(), false);
        call = caller.run_for(1s).at(0).call;
        rival.run_for(1s);
        rival.hear(gate, {.call = call, .place = {0, 5}});
        rival.census.want(rival.now, rival.time(), true);
    }

    void run_for(Duration length) {
        for (; length > 0s; length -= 1s) {
            caller.run_for(1s);
            for (const auto& [key, notice] : caller.gossip.notices()) {
                rival.census.hear_notice(rival.time(), notice);
            }
            rival_has_called = rival_calls_within(1s) || rival_has_called;
        }
    }

    void trickle_for(Duration length) {
        for (unsigned id = 10; length > 0s; length -= 5s, ++id) {
            caller.hear(gate, {.call = call, .place = {0, 1}, .answers = {{static_cast<NodeId>(id), {}}}});
            run_for(5s);
        }
    }

    bool rival_calls_within(Duration length) {
        return std::ranges::any_of(rival.run_for(length),
                                   [&](const CensusPiggyback& said) { return said.call != call; });
    }

    CensusRig caller{console, Role::console};
    CensusRig rival{NodeId{2}, Role::console};
    CensusCall call;
    bool rival_has_called = false;
};

TEST_F(SlowCensus, ARivalWaitsWhileAnswersComeInAndCallsOnceTheyEnd) {
    trickle_for(300s);
    EXPECT_FALSE(rival_has_called);
    run_for(4s);
    EXPECT_TRUE(rival_has_called);
}

TEST_F(SlowCensus, ARivalCallsOnceTheCallerHasDied) {
    trickle_for(200s);
    ASSERT_FALSE(rival_has_called);
    EXPECT_TRUE(rival_calls_within(76s));
}

TEST_F(SlowCensus, AConsoleThatMissedTheCallWaitsToo) {
    trickle_for(100s);
    CensusRig late{NodeId{3}, Role::console};
    late.now = caller.now;
    for (const auto& [key, notice] : caller.gossip.notices()) {
        late.census.hear_notice(late.time(), notice);
    }
    late.census.want(late.now, late.time(), true);
    EXPECT_THAT(late.run_for(30s), testing::IsEmpty());
}

TEST_F(SlowCensus, ACensussCallerLetsOthersGoFirstAfterwards) {
    trickle_for(100s);
    run_for(2s);
    ASSERT_EQ(caller.census.table().finished(), call.at);
    caller.census.want(caller.now, caller.time(), true);
    EXPECT_THAT(caller.run_for(8s), testing::IsEmpty());
    EXPECT_THAT(caller.run_for(13s), testing::Not(testing::IsEmpty()));
}

TEST_F(SlowCensus, ACensussAnswersHoldWhileItLastsAndSomeTimeAfter) {
    const auto heard = [&](NodeId unit) { return caller.census.status_of(unit, caller.time()).heard; };
    trickle_for(200s);
    EXPECT_EQ(heard(NodeId{10}), true);
    EXPECT_EQ(heard(NodeId{9}), std::nullopt);
    run_for(30s);
    EXPECT_EQ(heard(NodeId{10}), true);
    EXPECT_EQ(heard(NodeId{9}), false);
    run_for(15s);
    EXPECT_EQ(heard(NodeId{10}), std::nullopt);
}

TEST_F(SlowCensus, ACensusEndsAfterTenMinutesWithWhatItHas) {
    trickle_for(605s);
    EXPECT_EQ(caller.census.table().finished(), call.at);
    EXPECT_FALSE(caller.census.is_wanted());
}

TEST_F(SlowCensus, ACallerThatWasSuspendedCallsAgainAndTellsNothingOfTheOldCensus) {
    caller.hear(gate, {.call = call, .place = {0, 1}, .answers = {{gate, {}}}});
    caller.now += 135s;
    EXPECT_GT(caller.run_for(1s).at(0).call, call);
    EXPECT_EQ(caller.census.table().finished(), 0);
    EXPECT_EQ(caller.census.status_of(gate, caller.time()).heard, std::nullopt);
}

TEST(Census, AWatcherIsNotToldThatALiveUnitIsSilent) {
    CensusRig caller{console, Role::console};
    caller.config.roster = {console, gate};
    caller.census.want(caller.now, caller.time(), false);
    caller.run_for(30s);  // the gate's one answer is lost
    EXPECT_NE(caller.census.status_of(gate, caller.time()).heard, false);
}

}  // namespace
}  // namespace emberline
