// Fields that are written to a BitWriter, and filled from a BitReader, by the same call. So a format is
// stated once, as a function of `auto& io` and its value, and its reader cannot differ from its writer.
//
// Each call gives the value that is in the bytes. So a length or a flag that only decides what follows can be
// passed as an expression, which the reader ignores.
#pragma once

#include <limits>
#include <optional>

#include "core/base/short_text.h"

namespace emberline::two_way {

// Of a number. A reader fails on one that is past `most`, or does not fit its field.
struct Range {
    std::uint64_t most = std::numeric_limits<std::uint64_t>::max();
    unsigned order = 0;
    std::uint64_t least = 0;
};

// Picks an overload by its value's type, which is const for a writer.
template <typename Field, typename... Types>
concept Is = (std::is_same_v<std::remove_const_t<Field>, Types> || ...);

// Only a reader changes the field.
auto set(BitWriter& /*out*/, const auto& /*field*/, auto value) {
    return value;
}
auto set(BitReader& /*in*/, auto&& field, auto value) {
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(field)>>) {
        field = value;
    }
    return value;
}

inline void check(BitWriter& /*out*/, bool /*holds*/) {}
inline void check(BitReader& in, bool holds) {
    if (!holds) {
        in.fail();
    }
}

auto bits(BitWriter& out, const auto& field, unsigned width) {
    out.bits(static_cast<std::uint64_t>(field), width);
    return field;
}
template <typename Field>
auto bits(BitReader& in, Field&& field, unsigned width) {
    return set(in, std::forward<Field>(field), static_cast<std::remove_cvref_t<Field>>(in.bits(width)));
}

template <typename Field>
bool flag(auto& io, Field&& field) {
    return bits(io, std::forward<Field>(field), 1);
}

auto number(BitWriter& out, const auto& field, Range range = {}) {
    out.number(static_cast<std::uint64_t>(field) - range.least, range.order);
    return field;
}
template <typename Field>
auto number(BitReader& in, Field&& field, Range range = {}) {
    const std::uint64_t read = in.number_up_to(range.most - range.least, range.order) + range.least;
    const auto value = static_cast<std::remove_cvref_t<Field>>(read);
    check(in, static_cast<std::uint64_t>(value) == read);
    return set(in, std::forward<Field>(field), in.ok() ? value : static_cast<decltype(value)>(range.least));
}

inline void text(BitWriter& out, std::string_view field) {
    write_short_text(out, field);
}
inline void text(BitReader& in, std::string& field) {
    field = read_short_text(in);
}

void blob(BitWriter& out, const auto& field) {
    out.blob(Bytes(field.begin(), field.end()));
}
void blob(BitReader& in, auto& field) {
    const ByteView bytes = in.blob();
    field.assign(bytes.begin(), bytes.end());
}

// Of an array, whose length is known.
inline void raw(BitWriter& out, ByteView field) {
    out.raw(field);
}
inline void raw(BitReader& in, std::span<std::uint8_t> field) {
    std::ranges::copy(in.raw(field.size()), field.begin());
}

// Of an optional that is known to be there.
const auto& value(BitWriter& /*out*/, const auto& field) {
    return field.value();
}
auto& value(BitReader& /*in*/, auto& field) {
    return field ? *field : field.emplace();
}

// A flag, and then the optional's value, if it has one.
void maybe(auto& io, auto& field, const auto& code_value) {
    if (flag(io, field.has_value())) {
        code_value(value(io, field));
    }
}

// So many items of a vector, or keys and values of a map. That count has come already.
void items(BitWriter& /*out*/, const auto& list, std::size_t /*count*/, const auto& code_item) {
    std::ranges::for_each(list, code_item);
}
template <typename List>
void items(BitReader& in, List& list, std::size_t count, const auto& code_item) {
    for (; count > 0 && in.ok(); --count) {
        if constexpr (requires { typename List::mapped_type; }) {
            std::pair<typename List::key_type, typename List::mapped_type> item;
            code_item(item);
            list.insert_or_assign(item.first, std::move(item.second));
        } else {
            code_item(list.emplace_back());
        }
    }
}

// The count, and then the items.
void list(auto& io, auto& field, Range range, const auto& code_item) {
    items(io, field, number(io, field.size(), range), code_item);
}

}  // namespace emberline::two_way
