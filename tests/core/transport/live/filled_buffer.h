#pragma once

#include "core/transport/live/coding_buffer.h"

namespace emberline {

inline Message message_of(Generation generation, SourceIndex source_index, int place, std::size_t bytes = 0) {
    const std::size_t usual = is_long(generation) ? fragment_bytes : 200;
    return {
        .source_index = source_index,
        .stamp = first_stamp_of(generation) + (is_long(generation) ? epoch_stamps - 1 - place : place),
        .place = static_cast<std::uint16_t>(place),
        .body = Bytes(bytes > 0 ? bytes : usual, static_cast<std::uint8_t>(1 + source_index + 16 * place))};
}

// Returns how many rows are new.
inline int add_message(CodingBuffer& buffer, Instant now, const Message& message) {
    std::vector<Message> ignored;
    return static_cast<int>(std::ranges::count_if(split_message(message), [&](const Fragment& fragment) {
        return buffer.add(now, fragment, ignored);
    }));
}

// Adds a source index's first `count` messages of a generation.
inline void fill_up(CodingBuffer& buffer, Instant now, Generation generation, SourceIndex source_index,
                    int count) {
    for (int place = 0; place < count; ++place) {
        add_message(buffer, now, message_of(generation, source_index, place));
    }
}

}  // namespace emberline
