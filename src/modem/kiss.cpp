#include "modem/kiss.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint8_t frame_end = 0xC0;
constexpr std::uint8_t escape = 0xDB;
constexpr std::uint8_t escaped_frame_end = 0xDC;
constexpr std::uint8_t escaped_escape = 0xDD;

constexpr std::size_t callsign_letters_max = 6;
constexpr unsigned station_number_max = 15;
constexpr std::string_view destination = "EMBER";
constexpr unsigned destination_flags = 0xE0;  // the reserved bits, and "a command"
constexpr unsigned source_flags = 0x61;       // the reserved bits, and "the last address"
constexpr std::uint8_t unnumbered_information = 0x03;
constexpr std::uint8_t no_network_layer = 0xF0;

void add_address(Bytes& head, std::string_view name, unsigned last_byte) {
    for (const char letter : fmt::format("{:{}}", name, callsign_letters_max)) {
        head.push_back(static_cast<std::uint8_t>(2 * letter));
    }
    head.push_back(static_cast<std::uint8_t>(last_byte));
}

}  // namespace

Bytes kiss_encode(KissCommand command, ByteView body) {
    Bytes line{frame_end, static_cast<std::uint8_t>(command)};
    for (const std::uint8_t byte : body) {
        if (byte == frame_end || byte == escape) {
            line.push_back(escape);
            line.push_back(byte == escape ? escaped_escape : escaped_frame_end);
        } else {
            line.push_back(byte);
        }
    }
    line.push_back(frame_end);
    return line;
}

void KissDecoder::feed(ByteView bytes, const std::function<void(ByteView)>& on_data) {
    for (const std::uint8_t byte : bytes) {
        const bool was_escaped = std::exchange(escaped_, byte == escape);
        if (byte == frame_end) {
            if (!skipping_ && !was_escaped && frame_.size() > 1 &&
                frame_.front() == static_cast<std::uint8_t>(KissCommand::data)) {
                on_data(ByteView{frame_}.subspan(1));
            }
            frame_.clear();
            skipping_ = false;
        } else if (skipping_ || frame_.size() > body_bytes_most_ ||
                   (was_escaped && byte != escaped_escape && byte != escaped_frame_end)) {
            skipping_ = true;
        } else if (was_escaped) {
            frame_.push_back(byte == escaped_escape ? escape : frame_end);
        } else if (byte != escape) {
            frame_.push_back(byte);
        }
    }
}

Bytes ax25_head(std::string_view callsign) {
    const std::size_t dash = callsign.find('-');
    const std::string_view name = callsign.substr(0, dash);
    const auto number =
        dash == std::string_view::npos ? 0U : parse_number<unsigned>(callsign.substr(dash + 1));
    const auto is_plain = [](char each) {
        return (each >= 'A' && each <= 'Z') || (each >= '0' && each <= '9');
    };
    if (name.empty() || name.size() > callsign_letters_max || !std::ranges::all_of(name, is_plain) ||
        !number || *number > station_number_max) {
        throw InputError(
            fmt::format("{} is not a callsign: up to six capitals and digits, then perhaps -0 to -15",
                        in_quotes(callsign)));
    }
    Bytes head;
    add_address(head, destination, destination_flags);
    add_address(head, name, source_flags + 2 * *number);
    head.push_back(unnumbered_information);
    head.push_back(no_network_layer);
    return head;
}

}  // namespace emberline
