#pragma once

#include "core/air/neighbours.h"
#include "core/stock/stock.h"

namespace emberline {

// A symbol worth sending. Its value is roughly the number of neighbours that it would help.
struct Offer {
    std::optional<BatchRange> batches;
    float value = 0;
};

// What a node believes its neighbours have. A report sets a neighbour's ranks; between reports, each
// symbol that could have reached it raises them by its chance of having done so.
class Beliefs {
public:
    void forget(NeighbourIndex neighbour);
    void retire(Batch floor);
    void hear_report(Instant now, NeighbourIndex neighbour, const Report& report, std::span<const Term> terms,
                     const Stock& stock, bool heavy);
    // Finds the batches in which the equal ranks of that report, sent in `slot`, hide a row.
    void compare_outlines(NeighbourIndex neighbour, const Report& report, Slot slot, const Stock& stock,
                          Tally holding);
    // A neighbour sent a mix of these batches. Its report, already heard, says how much it had.
    // `busy_slot` is the frame's slot, if the load is such that all its owners used it.
    void expect_heard(const Neighbours& neighbours, NeighbourIndex sender, BatchRange batches,
                      const Stock& stock, std::optional<Slot> busy_slot);
    void expect_mine_heard(const Neighbours& neighbours, BatchRange batches, const Stock& stock,
                           std::optional<Slot> busy_slot);
    // This node's marks have gone out, so pleas for them are answered.
    void expect_marks_heard(std::uint64_t frontier_parcels);

    struct Stance {
        bool volunteers = false;  // it forwards unasked
        bool heavy = false;
        Slot slot = 0;
        Tally frontier;
        Batch first_open = 0;
    };
    [[nodiscard]] Offer best_offer(Instant now, const Neighbours& neighbours, const Stock& stock,
                                   Stance stance, Random& random);
    // A neighbour is still short of a batch that has been delivered here. It needs every slot, and
    // symbols of one batch at a time, as under heavy load.
    [[nodiscard]] bool has_straggler(Instant now) const;
    // The oldest batch of which even the best-off neighbour that reports lacks a whole row. If any of them
    // forwards, the others do not count, since they may never pass it on.
    [[nodiscard]] std::optional<Batch> oldest_unshared(Instant now, const Neighbours& neighbours,
                                                       const Stock& stock);

    void warm_cache() const { preload(ranks_); }

private:
    struct Peer {
        std::optional<Instant> reported;
        Batch first_open = 0;
        std::uint64_t frontier_parcels = 0;
        int plea = 0;
        // Its oldest batch of a lower rank than mine, and since when it has reported that rank.
        Batch short_of = 0;
        int short_rank = 0;
        Instant short_since;

        void hear(Instant now, const Report& report, const Stock& stock);
        [[nodiscard]] bool has_reported_lately(Instant now) const;
        // For how long its reports have shown no progress in a batch, with nothing new there for me either.
        [[nodiscard]] Duration standstill(Batch batch, const Stock::Shelf& shelf) const;
    };

    void suspect_hidden_row(NeighbourIndex neighbour, Batch batch, const Stock& stock);
    void raise(const PerNeighbour<float>& chances, std::size_t count, BatchRange batches, const Stock& stock,
               std::optional<NeighbourIndex> sender);
    // Each takes how much every neighbour counts.
    [[nodiscard]] Offer best_mix(Instant now, std::span<const float> weights, const Stock& stock);
    [[nodiscard]] Offer best_batch(Instant now, std::span<const float> weights, const Stock& stock,
                                   Batch first_open, Random& random);
    [[nodiscard]] static float weight(Instant now, const Neighbour& neighbour, const Peer& peer,
                                      Stance stance);

    std::optional<Instant> straggler_heard_;
    PerNeighbour<Peer> peers_{};
    boost::container::flat_map<Batch, PerNeighbour<float>> ranks_;
};

}  // namespace emberline
