// Writes and reads plain structs field by field, so that a message's declaration is its whole format.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <optional>
#include <tuple>
#include <variant>

#include "core/base/bits.h"

namespace emberline::plain {

template <typename T, template <typename...> typename Template>
concept InstanceOf = boost::mp11::mp_similar<T, Template<std::monostate>>::value;

template <typename T>
concept Map = requires {
    typename T::mapped_type;
};

// A number goes as its width, then as that many bits.
inline constexpr unsigned width_bits = 7;

template <typename T>
void put(BitWriter& out, const T& value) {
    if constexpr (std::is_same_v<T, bool>) {
        out.flag(value);
    } else if constexpr (std::is_unsigned_v<T>) {
        const auto width = static_cast<unsigned>(std::bit_width(value));
        out.bits(width, width_bits);
        out.bits(value, width);
    } else if constexpr (std::is_same_v<T, float>) {
        put(out, std::bit_cast<std::uint32_t>(value));
    } else if constexpr (std::is_integral_v<T>) {
        put(out, zigzag(value));
    } else if constexpr (std::is_enum_v<T>) {
        put(out, static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_same_v<T, Duration>) {
        put(out, value.count());
    } else if constexpr (std::is_same_v<T, Instant>) {
        put(out, value.time_since_epoch());
    } else if constexpr (std::is_same_v<T, Bytes>) {
        out.blob(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
        out.blob(Bytes(value.begin(), value.end()));
    } else if constexpr (InstanceOf<T, std::optional>) {
        out.flag(value.has_value());
        if (value) {
            put(out, *value);
        }
    } else if constexpr (InstanceOf<T, std::vector>) {
        out.number(value.size());
        for (const auto& item : value) {
            put<typename T::value_type>(out, item);
        }
    } else if constexpr (Map<T>) {
        out.number(value.size());
        for (const auto& [key, item] : value) {
            put(out, std::tie(key, item));
        }
    } else if constexpr (InstanceOf<T, std::tuple>) {
        std::apply([&](const auto&... fields) { (put(out, fields), ...); }, value);
    } else if constexpr (InstanceOf<T, std::variant>) {
        out.number(value.index());
        std::visit([&](const auto& held) { put(out, held); }, value);
    } else {
        boost::pfr::for_each_field(value, [&](const auto& field) { put(out, field); });
    }
}

template <typename T>
T get(BitReader& in) {
    T value{};
    if constexpr (std::is_same_v<T, bool>) {
        value = in.flag();
    } else if constexpr (std::is_unsigned_v<T>) {
        const auto width = static_cast<unsigned>(in.bits(width_bits));
        value = static_cast<T>(width <= std::numeric_limits<T>::digits ? in.bits(width) : in.fail());
    } else if constexpr (std::is_same_v<T, float>) {
        value = std::bit_cast<float>(get<std::uint32_t>(in));
    } else if constexpr (std::is_integral_v<T>) {
        value = static_cast<T>(unzigzag(get<std::uint64_t>(in)));
    } else if constexpr (std::is_enum_v<T>) {
        value = static_cast<T>(get<std::underlying_type_t<T>>(in));
    } else if constexpr (std::is_same_v<T, Duration>) {
        value = Duration{get<Duration::rep>(in)};
    } else if constexpr (std::is_same_v<T, Instant>) {
        value = Instant{get<Duration>(in)};
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
        const ByteView bytes = in.blob();
        value.assign(bytes.begin(), bytes.end());
    } else if constexpr (InstanceOf<T, std::optional>) {
        if (in.flag()) {
            value = get<typename T::value_type>(in);
        }
    } else if constexpr (InstanceOf<T, std::vector>) {
        for (std::uint64_t left = in.number_up_to(in.bits_left()); left > 0 && in.ok(); --left) {
            value.push_back(get<typename T::value_type>(in));
        }
    } else if constexpr (Map<T>) {
        for (std::uint64_t left = in.number_up_to(in.bits_left()); left > 0 && in.ok(); --left) {
            const auto key = get<typename T::key_type>(in);
            value[key] = get<typename T::mapped_type>(in);
        }
    } else if constexpr (InstanceOf<T, std::variant>) {
        constexpr std::size_t kinds = std::variant_size_v<T>;
        boost::mp11::mp_with_index<kinds>(in.number_up_to(kinds - 1), [&](auto kind) {
            value = get<std::variant_alternative_t<kind, T>>(in);
        });
    } else {
        boost::pfr::for_each_field(value, [&]<typename Field>(Field& field) { field = get<Field>(in); });
    }
    return value;
}

// Of chosen fields, as std::tie() gives them.
template <typename... Fields>
void get_into(BitReader& in, std::tuple<Fields&...> chosen) {
    std::apply([&](Fields&... fields) { ((fields = get<Fields>(in)), ...); }, chosen);
}

template <typename T>
[[nodiscard]] Bytes encode(const T& value) {
    BitWriter out;
    put(out, value);
    return std::move(out).take();
}

template <typename T>
[[nodiscard]] std::optional<T> decode(ByteView bytes) {
    BitReader in{bytes};
    T value = get<T>(in);
    return in.ok() ? std::optional{std::move(value)} : std::nullopt;
}

}  // namespace emberline::plain
