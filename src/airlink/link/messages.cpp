#include "airlink/link/messages.h"

#include "core/base/plain_codec.h"

namespace emberline::airlink {

namespace {

// Its kind, two full times, and a length.
constexpr std::size_t event_overhead_bytes = 20;

bool is_sound(const Answer& answer) {
    const auto has_known_purpose = [](const Send& send) {
        return static_cast<std::size_t>(send.purpose) < purpose_names.size();
    };
    return std::ranges::all_of(answer.sends, has_known_purpose) &&
           (!answer.settings.grid || answer.settings.grid->period > Duration::zero());
}

}  // namespace

std::size_t event_bytes(const RadioEvent& event) {
    const auto* heard = std::get_if<HeardFrame>(&event);
    return event_overhead_bytes + (heard != nullptr ? heard->frame.size() : 0);
}

Bytes encode(const MediumMessage& message) {
    return plain::encode(message);
}

Bytes encode(const PeerMessage& message) {
    return plain::encode(message);
}

std::optional<MediumMessage> decode_medium_message(ByteView bytes) {
    return plain::decode<MediumMessage>(bytes);
}

std::optional<PeerMessage> decode_peer_message(ByteView bytes) {
    std::optional<PeerMessage> message = plain::decode<PeerMessage>(bytes);
    return message && is_sound(message->answer) ? std::move(message) : std::nullopt;
}

}  // namespace emberline::airlink
