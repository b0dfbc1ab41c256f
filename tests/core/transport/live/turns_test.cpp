#include "core/transport/live/turns.h"

#include <gtest/gtest.h>

#include <deque>

#include "core/wire/frame_cipher.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr int sources = 64;
constexpr float pace = 33;
constexpr int long_message = 5;
constexpr Turns::Air empty_air{.sources = sources, .pace_max = pace};
constexpr Turns::Air jammed_air{.sources = sources, .rivals = 30, .pace_max = pace, .backlog = 380};

Instant start_of(Slot slot) {
    return Instant{} + slot * stamp_tick;
}

// Consoles with endless queues of long commands, on air that carries 20 fragments a second. They see a stamp
// after 0.3 s. Out of a contest each stamps twice a second, which is what its slots allow.
struct Overload {
    Overload(int senders, std::uint64_t seed) {
        constexpr Slot sight = 300ms / stamp_tick;
        constexpr Slot slots_gap = 500ms / stamp_tick;
        constexpr Slot recent = 1500ms / stamp_tick;
        const float carried_per_slot = 20 * std::chrono::duration<float>(stamp_tick).count();
        Random random{Seed{seed}};
        std::vector<Turns> consoles;
        for (int console = 0; console < senders; ++console) {
            consoles.emplace_back(start_of(0), random.split());
        }
        std::vector<Slot> stamped(consoles.size(), -recent);
        std::deque<Slot> unseen;
        messages.resize(consoles.size());
        float backlog = 0;
        for (Slot slot = 0; slot < 120s / stamp_tick; ++slot) {
            for (; !unseen.empty() && unseen.front() + sight <= slot; unseen.pop_front()) {
                backlog += long_message;
                std::ranges::for_each(consoles, [](Turns& turns) { turns.note_message(long_message); });
            }
            worst_backlog = std::max(worst_backlog, backlog);
            backlog = std::max(0.F, backlog - carried_per_slot);
            const auto others = static_cast<int>(std::ranges::count_if(
                stamped, [&](Slot last) { return slot - last >= sight && slot - last < recent; }));
            const Turns::Air air{sources, others, others, backlog > 0 ? 20.F : 0.F, pace, backlog};
            for (std::size_t console = 0; console < consoles.size(); ++console) {
                Turns& turns = consoles[console];
                if (turns.judge(start_of(slot), air, {.commands = 100}) != Turns::Verdict::wait &&
                    slot - stamped[console] >= slots_gap) {
                    turns.take(start_of(slot));
                    turns.note_stamped(long_message);
                    stamped[console] = slot;
                    unseen.push_back(slot);
                    ++messages[console];
                    fragments += long_message;
                }
            }
        }
    }

    float worst_backlog = 0;
    int fragments = 0;
    std::vector<int> messages;  // by console
};

TEST(Turns, QueuesThatComeAtOnceFillTheAirWithAShortBacklogAndNoneIsStarved) {
    for (const int senders : {8, 24, sources}) {
        for (std::uint64_t seed = 1; seed <= 10; ++seed) {
            SCOPED_TRACE(testing::Message() << senders << " senders, seed " << seed);
            const Overload overload{senders, seed};
            EXPECT_LT(overload.worst_backlog, 160);  // eight seconds of air
            EXPECT_GT(overload.fragments, 17 * 120);
            EXPECT_GT(std::ranges::min(overload.messages) * long_message * senders, overload.fragments / 2);
        }
    }
}

TEST(Turns, ALoneSenderNeverWaitsWhateverItsBacklog) {
    Turns turns{start_of(0), Seed{1}};
    Turns::Air air = empty_air;
    for (Slot slot = 0; slot < 3000; slot += 10, air.backlog += 1) {
        const auto commands = static_cast<std::size_t>(1 + slot / 10);
        ASSERT_EQ(turns.judge(start_of(slot), air, {.commands = commands}), Turns::Verdict::uncontested);
        turns.take(start_of(slot));
        turns.note_stamped(long_message);
    }
}

TEST(Turns, ALoneBurstStartsWithinASecond) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        Turns turns{start_of(0), Seed{seed}};
        static_cast<void>(turns.judge(start_of(0), empty_air, {.commands = 100}));
        EXPECT_EQ(turns.judge(start_of(0) + 1s, empty_air, {.commands = 100}), Turns::Verdict::uncontested);
    }
}

TEST(Turns, AJamLetsOutNoRoutineCommandAndAnUrgentOneNowAndThen) {
    const auto stamps_in_a_minute = [](bool is_urgent) {
        Turns turns{start_of(0), Seed{1}};
        std::vector<Slot> stamps;
        for (Slot slot = 0; slot < 60s / stamp_tick; ++slot) {
            if (turns.judge(start_of(slot), jammed_air, {100, is_urgent}) != Turns::Verdict::wait) {
                turns.take(start_of(slot));
                turns.note_stamped(1);
                stamps.push_back(slot);
            }
        }
        return stamps;
    };
    EXPECT_TRUE(stamps_in_a_minute(false).empty());
    const std::vector<Slot> urgent = stamps_in_a_minute(true);
    ASSERT_EQ(urgent.size(), 7U);
    EXPECT_EQ(urgent.front(), 0);
}

TEST(Turns, AContestOutlastsAStalledOrderButNotItsQueue) {
    Turns turns{start_of(0), Seed{1}};
    EXPECT_EQ(turns.judge(start_of(0), jammed_air, {.commands = 9}), Turns::Verdict::wait);
    EXPECT_NE(turns.judge(start_of(0) + 20s, empty_air, {.commands = 1}), Turns::Verdict::uncontested);
    EXPECT_EQ(turns.judge(start_of(0) + 40s, empty_air, {.commands = 1}), Turns::Verdict::uncontested);
}

}  // namespace
}  // namespace emberline
