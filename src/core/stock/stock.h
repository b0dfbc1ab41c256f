#pragma once

#include <boost/container/flat_set.hpp>

#include "core/base/random.h"
#include "core/order/marks.h"
#include "core/wire/report.h"

namespace emberline {

struct BatchRange {
    Batch first = 0;
    Batch last = 0;  // inclusive
};

// The rows that a node has of the recent batches, solved or not.
class Stock {
public:
    struct Shelf {
        int rank = 0;
        int width = 0;                  // the pieces that its rows show to exist
        Instant touched;                // when its rank last rose
        std::optional<Instant> passed;  // when the frontier passed the batch
        std::array<std::uint16_t, consoles_max> lane_widths{};
    };
    using Shelves = boost::container::flat_map<Batch, Shelf>;

    // Returns how many rows are new.
    int add(Instant now, const Parcel& parcel, std::vector<Parcel>& parcels);
    // True if the symbol is news. The parcels that it completes are appended to `parcels`.
    bool add(Instant now, std::span<const Term> terms, ByteView symbol, std::vector<Parcel>& parcels);
    // Drops the batches that neighbours have had time to finish, once the frontier has passed them.
    void retire(Instant now, Stamp frontier, bool spills = false);
    // Drops what a change of view made void, so that the lanes' next sources can use its names.
    void void_lanes(std::uint32_t lanes, Stamp cut);

    // A random mix of these batches' rows, or of as many as a recipe of `room_bits` can describe.
    [[nodiscard]] Combination mix(const Origin& origin, BatchRange batches, std::size_t room_bits,
                                  Random& random) const;

    [[nodiscard]] const Shelves& shelves() const { return shelves_; }
    [[nodiscard]] int rank(Batch batch) const;
    // A short hash of a batch's rows. Each slot salts it anew, so rows that differ do not look alike for
    // long.
    [[nodiscard]] unsigned outline(Batch batch, Slot slot) const;
    // The rows of a batch whose pivots are not among `terms`.
    [[nodiscard]] int pivots_outside(Batch batch, std::span<const Term> terms) const;
    [[nodiscard]] int width_after(Batch batch) const;
    [[nodiscard]] Batch floor() const { return floor_; }
    [[nodiscard]] std::size_t parcels_after(Stamp stamp) const;
    [[nodiscard]] std::optional<Stamp> oldest_after(Stamp stamp) const { return stamp_after(stamp, 0); }
    // That of the solved parcel past `stamp` which has `older` such parcels before it.
    [[nodiscard]] std::optional<Stamp> stamp_after(Stamp stamp, int older) const;
    // Past every parcel here, solved or not.
    [[nodiscard]] Stamp newest_stamp() const;

    void warm_cache() const {
        preload(shelves_, parcels_);
        decoder_.warm_cache();
    }

private:
    void count_ranks(Batch first_open, int leapt_pieces);
    void note_row(Instant now, Column pivot, std::span<const Term> terms);

    Decoder decoder_{piece_symbol_bytes};
    Shelves shelves_;
    boost::container::flat_set<std::pair<Stamp, Lane>> parcels_;
    Batch floor_ = 0;         // earlier batches are gone
    bool has_leapt_ = false;  // over a batch that is still here, unsolved
};

}  // namespace emberline
