#include "core/transport/live/admission.h"

#include <gtest/gtest.h>

#include <numeric>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr double greedy = 100;
constexpr Admission::Progress healthy{.backlog = 40, .commit_point_age = 1s, .intake = 30};

Instant start_of(Slot slot) {
    return Instant{} + slot * stamp_tick;
}

// Consoles that see each other's counts, and one relay that tells them its backlog.
struct Consoles {
    std::vector<double> wanted;  // commands a second
    Admission::Progress relay_progress = healthy;
    int fragments = 1;

    // What each stamps a second, once settled.
    [[nodiscard]] std::vector<double> rates() const {
        constexpr Slot settling = 10s / stamp_tick;
        constexpr Slot measured = 30s / stamp_tick;
        std::vector<Admission> consoles(wanted.size(), Admission{start_of(0)});
        std::vector<Watermark> watermarks(wanted.size());
        std::vector<double> rates(wanted.size());
        Admission relay{start_of(0)};
        for (Slot slot = 1; slot < settling + measured; ++slot) {
            relay.note_progress(slot, relay_progress);
            const double seconds = std::chrono::duration<double>(slot * stamp_tick).count();
            for (SourceIndex source_index = 0; source_index < consoles.size(); ++source_index) {
                Admission& console = consoles[source_index];
                console.hear_backlog(slot, relay.worst_backlog(slot));
                console.note_watermarks(start_of(slot), watermarks);
                if (static_cast<double>(watermarks[source_index].count) < wanted[source_index] * seconds &&
                    console.admit(start_of(slot), slot, source_index)) {
                    console.note_stamped(fragments);
                    for (Admission& other : consoles) {
                        other.note_message(source_index, fragments);
                    }
                    ++watermarks[source_index].count;
                    rates[source_index] += slot >= settling ? 1.0 / 30 : 0;
                }
            }
        }
        return rates;
    }

    [[nodiscard]] double total() const {
        const auto each = rates();
        return std::accumulate(each.begin(), each.end(), 0.0);
    }
};

TEST(Admission, OneConsoleOrThirtyFillTheAirAndNoMore) {
    for (const std::size_t count : {1, 2, 12, 30}) {
        const double total = Consoles{std::vector(count, greedy)}.total();
        EXPECT_GT(total, 30) << count;
        EXPECT_LT(total, 38) << count;
    }
}

TEST(Admission, AModestConsoleGetsAllItWantsAndTheGreedyShareTheRest) {
    const auto rates = Consoles{{greedy, 3, 20}}.rates();
    EXPECT_NEAR(rates[1], 3, 0.1);
    EXPECT_NEAR(rates[0], rates[2], 1);
    EXPECT_GT(rates[0], 13);
}

TEST(Admission, LongCommandsAreAdmittedLessOften) {
    const Consoles mixed{.wanted = {greedy}, .fragments = 6};
    EXPECT_NEAR(6 * mixed.total(), Consoles{{greedy}}.total(), 1);
}

TEST(Admission, ANodeThatIsFallingBehindSlowsEveryConsole) {
    const Consoles held{{greedy, greedy},
                        {.backlog = 130, .commit_point_age = 4s, .lateness = 4s, .intake = 20}};
    EXPECT_LT(held.total(), 20);
    EXPECT_GT(held.total(), 10);
}

TEST(Admission, ASlowFieldIsHeldBackByItsLatenessButALightLoadIsNot) {
    const Consoles slow{{greedy},
                        {.backlog = 50, .commit_point_age = 5800ms, .lateness = 5800ms, .intake = 8}};
    const Consoles light{{greedy},
                         {.backlog = 15, .commit_point_age = 5800ms, .lateness = 5800ms, .intake = 8}};
    EXPECT_LT(slow.total(), 8);
    EXPECT_GT(light.total(), 30);
}

TEST(Admission, TheWaitForADroppedConsoleShowsNoQueueButALagAfterItDoes) {
    constexpr Slot dropped = 10'000;
    const Admission::Progress stalled{
        .backlog = 100, .commit_point_age = 8s, .lateness = 6s, .waited = 8s, .intake = 30};
    Admission admission{Instant{}};
    admission.note_progress(dropped, stalled);
    EXPECT_GT(admission.worst_backlog(dropped), 300);

    admission.forgive_stall(dropped);
    admission.note_progress(dropped, stalled);
    EXPECT_EQ(admission.worst_backlog(dropped), 100);

    constexpr Slot later = dropped + 5s / stamp_tick;
    admission.note_progress(later, stalled);
    EXPECT_GT(admission.worst_backlog(later), 300);
}

TEST(Admission, ALongFieldInWhichNobodyIsLateGetsTheFullPace) {
    const Consoles strip{{greedy},
                         {.backlog = 135, .commit_point_age = 4500ms, .lateness = 1s, .intake = 30}};
    EXPECT_GT(strip.total(), 30);
}

TEST(Admission, SeveralConsolesWithLongCommandsShareTheAirInFragments) {
    const Consoles long_ones{.wanted = {greedy, 1, 1, 1}, .fragments = 5};
    EXPECT_NEAR(5 * long_ones.total(), clean_links.pace_max, 3);
}

TEST(Admission, LongMessagesOfWhichNoRowHasComeYetCountByTheirFragments) {
    Admission relay{start_of(0)};
    for (int message = 0; message < 50; ++message) {
        relay.note_message(0, 5);
    }
    relay.note_progress(0, {.backlog = 30, .messages = 60, .intake = 30});
    EXPECT_NEAR(relay.worst_backlog(0), 300, 10);
}

TEST(Admission, AFieldThatCarriesLittleSlowsTheConsolesBeforeItsRowsAreDropped) {
    const auto total_after = [](Duration waited, std::uint64_t backlog) {
        return Consoles{{greedy},
                        {.backlog = backlog, .commit_point_age = waited, .waited = waited, .intake = 10}}
            .total();
    };
    EXPECT_GT(total_after(4s, 100), 30);
    EXPECT_LT(total_after(8s, 100), 10);
    EXPECT_LT(total_after(10s, 100), 2);
    EXPECT_GT(total_after(10s, 15), 30);  // they only wait for a collection
}

TEST(Admission, NobodyWaitsForANodeThatIsCrawlingOrFarBehind) {
    const Consoles crawling{{greedy}, {.backlog = 180, .commit_point_age = 4s, .intake = 2}};
    const Consoles returned{{greedy}, {.backlog = 5000, .commit_point_age = 60s, .intake = 30}};
    EXPECT_GT(crawling.total(), 30);
    EXPECT_GT(returned.total(), 30);
}

TEST(Admission, OnWeakLinksLongCommandsGatherSpeedAsShortOnesDo) {
    constexpr int fragments = 3;
    Admission console{start_of(0)};
    std::vector<Watermark> own(1);
    for (Slot slot = 1; slot < 60s / stamp_tick; ++slot) {
        console.note_progress(slot, {.links = weak_links});
        console.note_watermarks(start_of(slot), own);
        if (console.admit(start_of(slot), slot, 0)) {
            console.note_stamped(fragments);
            ++own[0].count;
        }
    }
    EXPECT_GT(own[0].count * fragments, 6 * 60);
}

TEST(Admission, OnWeakLinksFourCommandsLeaveAtOnce) {
    Admission console{start_of(0)};
    console.note_progress(0, {.links = weak_links});
    int admitted = 0;
    const Slot first = 20s / stamp_tick;
    for (Slot slot = first; slot < first + 6; ++slot) {
        admitted += console.admit(start_of(slot), slot, 0) ? 1 : 0;
    }
    EXPECT_EQ(admitted, 4);
}

TEST(Admission, TheWorstBacklogStillLetsATrickleOut) {
    const Consoles held{{greedy}, {.backlog = 5000, .commit_point_age = 4s, .intake = 30}};
    EXPECT_GT(held.total(), 0.2);
    EXPECT_LT(held.total(), 2);
}

TEST(Admission, ABacklogDiesAwayHoweverOftenNeighboursEchoIt) {
    Admission one{start_of(0)};
    Admission other{start_of(0)};
    one.hear_backlog(0, 1'000'000);
    Slot slot = 0;
    for (; slot < 10s / stamp_tick; ++slot) {
        other.hear_backlog(slot, one.worst_backlog(slot));
        one.hear_backlog(slot, other.worst_backlog(slot));
        ASSERT_EQ(one.worst_backlog(slot), other.worst_backlog(slot));
    }
    EXPECT_EQ(one.worst_backlog(slot), 0);
}

TEST(Admission, AConsoleThatHearsNothingStopsStampingUntilItDoes) {
    constexpr Slot later = 3s / stamp_tick;
    Admission console{start_of(0)};
    console.note_progress(later, healthy);
    EXPECT_TRUE(console.admit(start_of(later), later, 0));
    EXPECT_FALSE(console.admit(start_of(2 * later), 2 * later, 0));
    console.note_frame();
    EXPECT_TRUE(console.admit(start_of(2 * later), 2 * later, 0));
}

TEST(Admission, ConsolesThatStartTogetherGatherSpeed) {
    Admission console{start_of(0)};
    console.note_watermarks(start_of(0), std::vector<Watermark>(12));
    Slot slot = 20s / stamp_tick;
    console.start_together(start_of(slot));
    const auto stamps_in = [&](Duration time) {
        int stamps = 0;
        for (const Slot end = slot + time / stamp_tick; slot < end; ++slot) {
            stamps += console.admit(start_of(slot), slot, 0) ? 1 : 0;
        }
        return stamps;
    };
    EXPECT_EQ(stamps_in(100ms), 1);
    EXPECT_LE(stamps_in(900ms), 2);
    stamps_in(3s);
    EXPECT_GE(stamps_in(1s), 30);
}

}  // namespace
}  // namespace emberline
