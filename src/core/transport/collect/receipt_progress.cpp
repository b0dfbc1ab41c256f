#include "core/transport/collect/receipt_progress.h"

#include <ranges>

#include "core/base/random.h"

namespace emberline {

namespace {

constexpr std::size_t parcels_max = 64;
// In slots.
constexpr Slot sweep_gap = 64;
constexpr Slot parcel_memory = 160;
constexpr Slot ride_patience = 48;
// Each saves repeats, and the copies of rivals that missed the next frame.
constexpr int ack_rides = 4;

}  // namespace

// A receipt that is sent again is of another wave, and must not pass for a copy.
std::uint64_t ReceiptProgress::key_of(const CarriedReceipt& carried) {
    const TargetReceipt& receipt = carried.receipt;
    return (static_cast<std::uint64_t>(receipt.mac) << 32U) +
           (static_cast<std::uint64_t>(carried.wave) << 20U) + (std::uint64_t{receipt.place} << 10U) +
           receipt.index;
}

ParcelName ReceiptProgress::name_of(const Parcel& parcel) {
    std::uint64_t sum = 0;
    for (const CarriedReceipt& carried : parcel.receipts) {
        sum += Random{Seed{key_of(carried) + (std::uint64_t{carried.level} << 56U)}}.next();
    }
    return static_cast<ParcelName>(lowest_bits(sum, parcel_name_bits));
}

void ReceiptProgress::forget_ended(Slot slot) {
    if (slot >= swept_ + sweep_gap) {
        swept_ = slot;
        erase_if(seen_, [&](const auto& seen) { return seen.second.end <= slot; });
        std::erase_if(parcels_, [&](const Heard& parcel) { return parcel.until <= slot; });
    }
}

bool ReceiptProgress::add(const CarriedReceipt& carried, Slot end) {
    if (seen_.size() < receipts_max) {
        seen_.try_emplace(key_of(carried), Seen{.end = end});
    }
    return seen_.contains(key_of(carried));
}

Level ReceiptProgress::reached(std::uint64_t key) const {
    const auto seen = seen_.find(key);
    return seen == seen_.end() ? level_max : seen->second.reached;
}

void ReceiptProgress::lower(std::uint64_t key, Level level) {
    if (const auto seen = seen_.find(key); seen != seen_.end()) {
        seen->second.reached = std::min(seen->second.reached, level);
    }
}

ReceiptProgress::Stage ReceiptProgress::stage_of(const Heard& parcel) const {
    Stage stage = Stage::arrived;
    for (const auto& [key, level] : parcel.receipts) {
        const Level lowest = reached(key);
        if (lowest >= level) {
            return Stage::held;
        }
        stage = lowest > 0 ? Stage::passed : stage;
    }
    return stage;
}

void ReceiptProgress::note_parcel(const Parcel& parcel, Slot slot, std::optional<Slot> ack_due) {
    Heard heard{.name = name_of(parcel), .until = slot + parcel_memory};
    for (const CarriedReceipt& carried : parcel.receipts) {
        heard.receipts.emplace_back(key_of(carried), carried.level);
    }
    heard.ack_due = stage_of(heard) > Stage::held ? ack_due : std::nullopt;
    if (const auto same = std::ranges::find(parcels_, heard.name, &Heard::name); same != parcels_.end()) {
        heard.ack_due = same->ack_due ? same->ack_due : heard.ack_due;
        parcels_.erase(same);
    } else if (parcels_.size() == parcels_max) {
        parcels_.erase(parcels_.begin());
    }
    parcels_.push_back(std::move(heard));
}

void ReceiptProgress::hear(const ReceiptAcks& acks) {
    for (Heard& parcel : parcels_) {
        if (const auto ack = std::ranges::find(acks, parcel.name, &ReceiptAck::name); ack != acks.end()) {
            for (const auto& [key, level] : parcel.receipts) {
                lower(key, ack->has_arrived ? 0 : std::max(1, level - 1));
            }
            parcel.ack_due.reset();
        }
    }
}

void ReceiptProgress::follow(Slot slot) {
    for (Heard& parcel : parcels_) {
        if (const Stage stage = parcel.stage == Stage::arrived ? parcel.stage : stage_of(parcel);
            stage > parcel.stage) {
            parcel.stage = stage;
            parcel.rides = ack_rides;
            parcel.until = slot + ride_patience;
        }
    }
}

std::optional<Slot> ReceiptProgress::ack_due() const {
    std::optional<Slot> first;
    for (const Heard& parcel : parcels_) {
        first = parcel.ack_due && (!first || *parcel.ack_due < *first) ? parcel.ack_due : first;
    }
    return first;
}

// Those that a holder waits for go first, and of each kind the newest.
ReceiptAcks ReceiptProgress::acks(Slot slot, std::size_t count_max) const {
    ReceiptAcks acks;
    for (const bool is_awaited : {true, false}) {
        for (const Heard& parcel : parcels_ | std::views::reverse) {
            if (acks.size() < count_max && parcel.ack_due.has_value() == is_awaited &&
                (is_awaited || (parcel.rides > 0 && slot < parcel.until))) {
                acks.push_back({parcel.name, parcel.stage == Stage::arrived});
            }
        }
    }
    return acks;
}

void ReceiptProgress::on_sent(const ReceiptAcks& acks) {
    for (Heard& parcel : parcels_) {
        if (std::ranges::count(acks, parcel.name, &ReceiptAck::name) > 0) {
            parcel.ack_due.reset();
            --parcel.rides;
        }
    }
}

}  // namespace emberline
