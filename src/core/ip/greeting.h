// What each end of an IP link says in the clear, so that the two can find the key for its TLS session.
#pragma once

#include <string_view>

#include "core/link/key_feed.h"
#include "core/wire/history_call.h"

namespace emberline::ip {

inline constexpr std::size_t greeting_bytes_max = 1024;

struct Greeting {
    MeshId mesh{};
    NodeId node{};
    std::vector<KeyNumber> keys;  // that it holds, rising; the first is in use
    // Only in a second greeting, for a peer that has missed a change: the key in use, which only that one can
    // read.
    std::optional<OfferedWrap> wrap;
    // These say of which log those keys are, as a key call does on the radio.
    ViewNumber view = 0;
    bool order_works = false;
    HistoryName history = 0;
    HistoryQuestion question;
    // Only in a second greeting, to a peer in another history.
    Bytes history_call;
    Bytes letter;
    bool operator==(const Greeting&) const = default;
};

[[nodiscard]] Greeting greeting_of(const NodeConfig& config, const KeyFeed& keys, ViewNumber view);
[[nodiscard]] Bytes encode_greeting(const Greeting& greeting);
// Nothing if it is malformed, or of another wire format.
[[nodiscard]] std::optional<Greeting> decode_greeting(ByteView bytes);

// Why those two can have no link, whatever their keys.
[[nodiscard]] std::optional<std::string_view> obstacle(const Greeting& ours, const Greeting& theirs);
// The newest that both hold, in one history. A link is thus under the next key before the mesh changes to it.
[[nodiscard]] std::optional<KeyNumber> common_key(const Greeting& ours, const Greeting& theirs);

// Takes what a peer has said in the clear, when the two have found no key to share.
void hear_refused(Instant now, KeyFeed& keys, NodeId self, const Greeting& theirs, bool has_dialled);

// TLS proves that both ends have this. It covers the greetings, so nobody can have changed them on the way.
using SharedKey = std::array<std::uint8_t, 32>;
[[nodiscard]] SharedKey shared_key(const MeshKey& key, const Greeting& dialler, const Greeting& listener);

}  // namespace emberline::ip
