// ORDER_SEEDS and ORDER_FIRST_SEED choose other seeds than a test's fixed batch.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <map>

namespace emberline::order_test {

inline std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
    const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): the test has one thread
    return value == nullptr ? otherwise : std::stoull(value);
}

// Runs a play for each seed, and expects that a whole batch meets each of the rare events.
template <class Play>
void play_seeds(std::uint64_t batch, std::initializer_list<const char*> rare_events) {
    const std::uint64_t first = from_environment("ORDER_FIRST_SEED", 1);
    const std::uint64_t seeds = from_environment("ORDER_SEEDS", batch);
    std::map<std::string, std::uint64_t> events;
    for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
        try {
            Play play{seed};
            play.run();
            for (const auto& [event, count] : play.events()) {
                events[event] += count;
            }
        } catch (const std::exception& failure) {
            FAIL() << failure.what() << "; replay with ORDER_FIRST_SEED=" << seed << " ORDER_SEEDS=1";
        }
    }
    for (const auto& [event, count] : events) {
        std::cout << event << ": " << count << '\n';
    }
    for (const char* rare : rare_events) {
        EXPECT_TRUE(seeds < batch || events[rare] > 0) << rare;
    }
}

}  // namespace emberline::order_test
