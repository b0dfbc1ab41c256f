#include "core/transport/sync/proxy_fetcher.h"

#include <gtest/gtest.h>

#include "core/support/log_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// A relay that lacks all of a log, beside a gate that lacks only some of it.
class ErrandsTest : public testing::Test {
protected:
    ErrandsTest() {
        mesh.grow_to(2000);
        relay.log->jump_to(mesh.log->tip());
    }

    void gate_asks_for(IndexRange range, Duration time) {
        for (const Instant end = now + time; now <= end; now += 500ms) {
            errands.hear_wants(now, NodeId{9}, {.range = range, .blocks = {{.deficit = 1}}});
            errands.step(now);
        }
    }

    void serve() {
        const IndexRange gap = errands.first_gap().value();
        for (LogIndex index = gap.first; index <= gap.last; ++index) {
            errands.hear_entry(index, mesh.log->packed_entry(index).value());
        }
        errands.step(now);
    }

    const IndexRange own{1, 2000};
    LogRig mesh;
    LogRig relay;
    ProxyFetcher errands{*relay.log, {}};
    Instant now;
};

TEST_F(ErrandsTest, AnErrandThatNobodyServesGivesWayToTheNodesOwnRefill) {
    gate_asks_for({1991, 2000}, 0s);
    EXPECT_EQ(errands.first_gap(), own);
    gate_asks_for({1991, 2000}, 1s);
    EXPECT_EQ(errands.first_gap(), (IndexRange{1991, 2000}));
    gate_asks_for({1991, 2000}, 60s);
    EXPECT_EQ(errands.first_gap(), own);
}

TEST_F(ErrandsTest, TheNodesOwnRefillPausesForTheHandoverButNotForLong) {
    gate_asks_for({1991, 2000}, 1s);
    serve();
    gate_asks_for({1991, 2000}, 9s);
    EXPECT_EQ(errands.first_gap(), std::nullopt);
    gate_asks_for({1991, 2000}, 1s);
    EXPECT_EQ(errands.first_gap(), own);
}

TEST_F(ErrandsTest, CarriesSoManyEntriesAndNotForLong) {
    for (LogIndex first = 1001; first < 2000; first += 100) {
        gate_asks_for({first, first + 99}, 1s);
        serve();
    }
    EXPECT_EQ(errands.packed_entry(2000), mesh.log->packed_entry(2000));
    EXPECT_TRUE(errands.has_entry(2001 - errand_entries_max));
    EXPECT_FALSE(errands.has_entry(2000 - errand_entries_max));
    EXPECT_TRUE(errands.step(now + 60s));
    EXPECT_FALSE(errands.has_entry(2000));
}

TEST_F(ErrandsTest, WhatItCarriesDoesNotHideWhatItsOwnLogLacks) {
    gate_asks_for({301, 310}, 1s);
    serve();
    for (LogIndex index = 1; index <= 300; ++index) {
        relay.fetch(index, mesh);
    }
    EXPECT_FALSE(errands.has_entry(301));
}

TEST_F(ErrandsTest, ALateStartersOwnGapComesBeforeANeighboursHistory) {
    relay.log->start_at_present();
    const auto miss_ten = [&] {
        const LogIndex had = mesh.log->tip().index;
        mesh.grow_to(had + 10);
        relay.log->jump_to(mesh.log->tip());
        return IndexRange{had + 1, had + 10};
    };
    gate_asks_for({1, 100}, 10s);
    const IndexRange missed = miss_ten();
    ASSERT_EQ(errands.first_gap(), missed);
    serve();
    ASSERT_EQ(errands.first_gap(), (IndexRange{1, 100}));
    serve();
    const IndexRange missed_in_handover = miss_ten();
    EXPECT_EQ(errands.first_gap(), missed_in_handover);
}

TEST_F(ErrandsTest, OneForANeighbourThatHearsFewStartsAtOnce) {
    const Wants wants{.range = {1991, 2000}, .blocks = {{.deficit = 1}}};
    errands.hear_wants(now, NodeId{9}, wants);
    EXPECT_EQ(errands.first_gap(), own);
    errands.hear_wants(now, NodeId{9}, wants, true);
    EXPECT_EQ(errands.first_gap(), wants.range);
}

TEST_F(ErrandsTest, AHaltedNodeRunsNone) {
    relay.log->halt_for(NodeId{8}, 2000);
    gate_asks_for({1991, 2000}, 5s);
    EXPECT_EQ(errands.first_gap(), std::nullopt);
}

TEST_F(ErrandsTest, ARelayWhoseCardIsFullRunsThem) {
    LogRig full;
    full.log->jump_to(mesh.log->tip());
    while (full.log->first_gap()) {
        full.append({.payload = bytes_of("unsaved")});
    }
    ProxyFetcher of_full{*full.log, {}};
    for (const Instant time : {now, now + 1s}) {
        of_full.hear_wants(time, NodeId{9}, {.range = {5, 10}, .blocks = {{.deficit = 6}}});
    }
    EXPECT_EQ(of_full.first_gap(), (IndexRange{5, 10}));
}

}  // namespace
}  // namespace emberline
