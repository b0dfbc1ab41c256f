// Messages as the source symbols of the code.
#pragma once

#include "core/coding/decoder.h"
#include "core/replica/message.h"

namespace emberline {

// The fragments that are mixed together. A mix is as long as its longest fragment, and a long one leaves a
// frame no room for anything else. So an epoch has two generations: its short fragments, then its long ones.
using Generation = std::int64_t;
inline constexpr Generation epoch_generations = 2;

constexpr Generation short_generation_of(Stamp stamp) {
    return epoch_of(stamp) * epoch_generations;
}
constexpr Generation long_generation_of(Stamp stamp) {
    return short_generation_of(stamp) + 1;
}
constexpr bool is_long(Generation generation) {
    return generation % epoch_generations != 0;
}
constexpr Stamp first_stamp_of(Generation generation) {
    return generation / epoch_generations * epoch_stamps;
}
constexpr std::int64_t epochs_between(Generation earlier, Generation later) {
    return later / epoch_generations - earlier / epoch_generations;
}

inline constexpr std::size_t fragment_count_max = fragment_count(message_bytes_max);
inline constexpr std::size_t symbol_bytes_max = fragment_bytes + 2;
inline constexpr std::uint64_t places_max = epoch_stamps * fragment_count_max;

// A fragment's name. As a column, older generations sort first.
struct FragmentName {
    Generation generation = 0;
    SourceIndex source_index = 0;
    std::uint16_t place = 0;

    static constexpr unsigned source_index_shift = 16;

    [[nodiscard]] constexpr Column column() const {
        return static_cast<Column>(generation) << generation_shift |
               Column{source_index} << source_index_shift | place;
    }
    static constexpr FragmentName of(Column column) {
        return {static_cast<Generation>(column >> generation_shift),
                static_cast<SourceIndex>(column >> source_index_shift), static_cast<std::uint16_t>(column)};
    }
};

// A symbol goes on air without the zeros at its end.
[[nodiscard]] ByteView trimmed(ByteView symbol);

struct Fragment {
    Column column = 0;
    Bytes symbol;  // its bytes, and then a tail whose last byte is never zero, and so shows the length
};

[[nodiscard]] std::vector<Fragment> split_message(const Message& message);
// The message that this solved column is part of, once all its fragments are solved.
[[nodiscard]] std::optional<Message> join_message(const Decoder& decoder, Column column);

}  // namespace emberline
