#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/wire/receipt_frame.h"

namespace emberline {

// How far the receipts around a node are known to have got, and the acknowledgements that tell of it.
// Whoever has heard a parcel may acknowledge it, since its sender misses half of what any one node says.
class ReceiptProgress {
public:
    // Past this a receipt is dropped, and its console asks for it in the end.
    static constexpr std::size_t receipts_max = 4096;

    void forget_ended(Slot slot);
    // It is remembered until `end`, or each late copy would pass for new. False if there is no room.
    bool add(const CarriedReceipt& carried, Slot end);
    // The lowest level at which anyone is known to have sent it. 0: it need go no further.
    [[nodiscard]] Level reached(const CarriedReceipt& carried) const { return reached(key_of(carried)); }
    void lower(const CarriedReceipt& carried, Level level) { lower(key_of(carried), level); }
    [[nodiscard]] static std::uint64_t key_of(const CarriedReceipt& carried);

    [[nodiscard]] static ParcelName name_of(const Parcel& parcel);
    // If all of it has got further already, this node owes its sender an answer by `ack_due`.
    void note_parcel(const Parcel& parcel, Slot slot, std::optional<Slot> ack_due = std::nullopt);
    void hear(const ReceiptAcks& acks);
    // Looks for parcels that have got further.
    void follow(Slot slot);
    [[nodiscard]] std::optional<Slot> ack_due() const;
    [[nodiscard]] ReceiptAcks acks(Slot slot, std::size_t count_max) const;
    void on_sent(const ReceiptAcks& acks);

private:
    struct Seen {
        Level reached = level_max;
        Slot end = 0;
    };
    enum class Stage : std::uint8_t { held, passed, arrived };
    struct Heard {
        ParcelName name{};
        std::vector<std::pair<std::uint64_t, Level>> receipts;
        Slot until = 0;
        Stage stage = Stage::held;
        std::optional<Slot> ack_due;
        int rides = 0;  // that its acknowledgement has yet to take
    };

    [[nodiscard]] Level reached(std::uint64_t key) const;
    void lower(std::uint64_t key, Level level);
    [[nodiscard]] Stage stage_of(const Heard& parcel) const;

    boost::unordered_flat_map<std::uint64_t, Seen> seen_;
    std::vector<Heard> parcels_;  // oldest first
    Slot swept_ = 0;
};

}  // namespace emberline
