// What ordering keeps on disk. One write batch is atomic, so these always agree with one another and
// with the log.
#pragma once

#include "core/disk/write_queue.h"
#include "core/order/ballot.h"
#include "core/order/ledger.h"

namespace emberline::ordering {

// Enough to remember the named boot of a voter that restarts again and again with no quorum in reach.
inline constexpr std::size_t boots_kept = 32;

struct Saved {
    Ledger ledger;
    std::optional<Decision> decision;  // it ended the ledger's view, at a cut not yet reached
    std::vector<Parcel> parcels;
    std::vector<BootId> boots;  // that used this disk, oldest first
    Vote vote;
    std::uint64_t strikes = 0;
};

[[nodiscard]] Saved read_records(const Records& records, const NodeConfig& config);
[[nodiscard]] Records boot_records(const std::vector<BootId>& boots);

class RecordKeeper {
public:
    explicit RecordKeeper(WriteQueue& writes) : writes_(writes) {}

    void save_views(const Ledger& ledger, const std::optional<Decision>& decision);
    void save_frontier(const Frontier& frontier);
    WriteId save_parcel(const Parcel& parcel);
    void erase_parcel(const Parcel& parcel);
    void save_boots(const std::vector<BootId>& boots);
    WriteId save_vote(const Vote& vote);
    void save_strikes(std::uint64_t strikes);

    [[nodiscard]] bool is_durable(WriteId write) const { return writes_.is_durable(write); }
    [[nodiscard]] bool is_failing() const { return writes_.is_failing(); }

private:
    WriteQueue& writes_;
};

}  // namespace emberline::ordering
