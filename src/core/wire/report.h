// What a node says of its own progress, in every live frame and hello. There is no separate request: a
// report with a plea asks for whatever it shows to be missing.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/order/marks.h"
#include "core/wire/recipe.h"

namespace emberline {

// The first batch that a tally does not cover whole.
[[nodiscard]] inline Batch first_batch_past(Tally tally) {
    return batch_of(tally.through + 1);
}

struct BatchRank {
    Batch batch = 0;
    int rank = 0;
    unsigned outline = 0;  // in a pleading survey: a hash that tells apart equal ranks with different rows
    bool operator==(const BatchRank&) const = default;
};

inline constexpr std::size_t ranks_max = 3;
inline constexpr std::size_t survey_ranks_max = 12;
inline constexpr unsigned outline_bits = 4;
inline constexpr int plea_max = 3;
inline constexpr int backlog_step = 4;
inline constexpr unsigned debt_bits = 4;

struct Report {
    Tally frontier;
    Tally holding;
    // The first batches past its holding in which it has rows. If the list is full, later ones are unknown.
    boost::container::static_vector<BatchRank, survey_ranks_max> ranks;
    int backlog = 0;  // the worst around, for admission; rounded down on air
    int plea = 0;     // how many times running it has asked, up to plea_max
    int debt = 0;     // in the budget's own steps
    // The list starts here instead, since what a node with many open batches lacks may lie in any. With a
    // plea the list is longer, and shows them all in turn. Without, the batches passed over look solved.
    std::optional<Batch> survey;

    [[nodiscard]] Batch first_open() const { return first_batch_past(holding); }
    [[nodiscard]] Batch first_listed() const { return survey.value_or(first_open()); }
    [[nodiscard]] bool is_pleading_survey() const { return survey && plea > 0; }
    [[nodiscard]] bool is_full() const {
        return ranks.size() == (is_pleading_survey() ? survey_ranks_max : ranks_max);
    }
};

// The frontier's parcel count travels earlier in the frame.
void write_report(BitWriter& out, const Origin& origin, const Report& report);
[[nodiscard]] Report read_report(BitReader& in, const Origin& origin, std::uint64_t frontier_parcels);

// A stamp, as its distance from another.
void write_stamp(BitWriter& out, Stamp stamp, Stamp near, unsigned order);
[[nodiscard]] Stamp read_stamp(BitReader& in, Stamp near, unsigned order);

inline constexpr std::uint64_t stamp_gap_max = std::uint64_t{1} << 41U;  // past any slot

}  // namespace emberline
