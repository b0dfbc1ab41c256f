#pragma once

#include "core/stock/stock.h"

namespace emberline {

inline Parcel parcel_of(Batch batch, Lane lane, int place, std::size_t bytes = piece_bytes) {
    return {.lane = lane,
            .stamp = batch * batch_stamps + place,
            .place = static_cast<std::uint16_t>(place),
            .body = Bytes(bytes, static_cast<std::uint8_t>(1 + lane + 16 * place))};
}

// Adds a lane's first `count` parcels of a batch.
inline void stock_up(Stock& stock, Instant now, Batch batch, Lane lane, int count) {
    std::vector<Parcel> ignored;
    for (int place = 0; place < count; ++place) {
        stock.add(now, parcel_of(batch, lane, place), ignored);
    }
}

}  // namespace emberline
