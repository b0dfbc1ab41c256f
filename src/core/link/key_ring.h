#pragma once

#include <memory>

#include "core/link/key_feed.h"
#include "core/port/radio.h"
#include "core/wire/frame_cipher.h"

namespace emberline {

// A frame cipher for each key that a node holds. Nearly always there is one.
class KeyRing {
public:
    // With no `feed`, it has only the bundle's key.
    KeyRing(const NodeConfig& config, KeyFeed* feed);

    [[nodiscard]] KeyFeed& feed() { return feed_; }
    [[nodiscard]] KeyNumber number() const { return feed_.number(); }
    [[nodiscard]] HistoryName history() const { return feed_.history(); }
    // The boot and the slot make the nonce, so each call must name a later slot than the last.
    [[nodiscard]] Bytes seal(const Origin& origin, LabelForm form, ByteView body);
    // As FrameCipher's. A frame that opens under a later key ends the use of those before it, unless a
    // strange badge masks its tag.
    [[nodiscard]] bool open(const Reception& reception, Label& label, Lineage ours, Bytes& body);

private:
    [[nodiscard]] FrameCipher& cipher_of(const MeshKeys::value_type& key);

    std::unique_ptr<KeyFeed> of_bundle_;
    KeyFeed& feed_;
    std::map<MeshKey, FrameCipher> ciphers_;
    Slot sealed_slot_ = -1;
};

}  // namespace emberline
