#include "core/transport/live/mix_window.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace emberline {

namespace {

// A frame has about this many bits for its coding vector and watermarks, beside a long symbol and a short
// one.
constexpr int long_room_bits = 125;
constexpr int short_room_bits = 205;
// The watermarks can use this many, and are then worth this share of the symbol.
constexpr float watermarks_bits = 100;
constexpr float watermarks_worth = 0.5F;
constexpr int overflow_bits_max = 40;  // which a frame without a report still holds
// For each epoch, since the order waits for the oldest.
constexpr float age_bonus = 1.5F;
// A generation outside the run joins it if it is news to this share of the neighbours.
constexpr float second_share_min = 0.35F;

struct Window {
    GenerationRange generations;
    int bits = 0;
    float score = 0;

    void add(Generation generation, const CodingBuffer::GenerationRows& kept) {
        constexpr int generation_bits = 7;
        constexpr int column_bits = 2;
        constexpr int unsolved_column_bits = 8;
        bits += generation_bits + column_bits * kept.width + unsolved_column_bits * (kept.width - kept.rank);
        generations.skips_long = generations.skips_long && !is_long(generation);
    }
    [[nodiscard]] int room() const {
        return (generations.skips_long ? short_room_bits : long_room_bits) - bits;
    }
};

// The best of the runs that start with the first of `needs`.
Window best_from(std::span<const GenerationNeed> needs, bool skips_long, std::span<const float> weights,
                 const CodingBuffer& buffer) {
    Window run{GenerationRange::of(needs.front().generation)};
    Window best = run;
    PerNeighbour<float> gains{};
    auto need = needs.begin();
    for (auto kept = buffer.kept_generations().find(need->generation);
         need != needs.end() && run.room() >= -overflow_bits_max; ++kept) {
        const GenerationNeed* const here = kept->first == need->generation ? &*need++ : nullptr;
        if (kept->second.rank == 0 || (skips_long && is_long(kept->first))) {
            continue;
        }
        run.add(kept->first, kept->second);
        if (here == nullptr) {
            continue;
        }
        const float bonus =
            std::pow(age_bonus, static_cast<float>(epochs_between(kept->first, needs.back().generation)));
        // The symbol is news if any of its generations is, and counts as the oldest of those.
        for (NeighbourIndex index = 0; index < weights.size(); ++index) {
            gains[index] += std::max(0.F, bonus - gains[index]) * here->chances[index];
        }
        const float room = std::clamp(static_cast<float>(run.room()) / watermarks_bits, -1.F, 1.F);
        run.generations.last = kept->first;
        run.score = std::inner_product(weights.begin(), weights.end(), gains.begin(), 0.F) *
                    (1 + watermarks_worth * room);
        best = run.score > best.score ? run : best;
    }
    return best;
}

// Rows that flow against the main stream are of other generations, and must not wait for it.
std::optional<Generation> best_second(const Window& window, std::span<const GenerationNeed> needs,
                                      std::span<const float> weights, const CodingBuffer& buffer) {
    std::optional<Generation> second;
    float value_min = second_share_min * std::accumulate(weights.begin(), weights.end(), 0.F);
    for (const GenerationNeed& need : needs) {
        Window wider = window;
        wider.add(need.generation, buffer.kept_generations().at(need.generation));
        const bool lengthens = wider.generations.skips_long != window.generations.skips_long;
        const float value = std::inner_product(weights.begin(), weights.end(), need.chances.begin(), 0.F) /
                            (lengthens ? 2.F : 1.F);
        if (!window.generations.contains(need.generation) && value > value_min && wider.room() > 0) {
            value_min = value;
            second = need.generation;
        }
    }
    return second;
}

}  // namespace

std::optional<GenerationRange> best_window(std::span<const GenerationNeed> needs,
                                           std::span<const float> weights, const CodingBuffer& buffer) {
    Window best;
    for (std::size_t first = 0; first < needs.size(); ++first) {
        for (const bool skips_long : {true, false}) {
            if (!skips_long || !is_long(needs[first].generation)) {
                const Window run = best_from(needs.subspan(first), skips_long, weights, buffer);
                best = run.score > best.score ? run : best;
            }
        }
    }
    if (best.score == 0) {
        return std::nullopt;
    }
    best.generations.second = best_second(best, needs, weights, buffer);
    return best.generations;
}

}  // namespace emberline
