#pragma once

#include "core/transport/live/coding_buffer.h"

namespace emberline {

inline Message message_of(Generation generation, SourceIndex source_index, int place,
                          std::size_t bytes = 200) {
    return {.source_index = source_index,
            .stamp = generation * generation_stamps + place,
            .place = static_cast<std::uint16_t>(place),
            .body = Bytes(bytes, static_cast<std::uint8_t>(1 + source_index + 16 * place))};
}

// Adds a source index's first `count` messages of a generation.
inline void fill_up(CodingBuffer& buffer, Instant now, Generation generation, SourceIndex source_index,
                    int count) {
    std::vector<Message> ignored;
    for (int place = 0; place < count; ++place) {
        buffer.add(now, message_of(generation, source_index, place), ignored);
    }
}

}  // namespace emberline
