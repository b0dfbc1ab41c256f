#include "core/link/key_ring.h"

#include <algorithm>

#include "core/base/require.h"

namespace emberline {

KeyRing::KeyRing(const NodeConfig& config, KeyFeed* feed)
    : of_bundle_(feed == nullptr ? std::make_unique<KeyFeed>(config) : nullptr),
      feed_(feed == nullptr ? *of_bundle_ : *feed) {}

Bytes KeyRing::seal(const Origin& origin, LabelForm form, ByteView body) {
    require(origin.slot > sealed_slot_, "a nonce is used once");
    sealed_slot_ = origin.slot;
    return cipher_of(*feed_.keys().begin()).seal(origin, form, body);
}

FrameCipher& KeyRing::cipher_of(const MeshKeys::value_type& key) {
    if (ciphers_.size() > feed_.keys().size()) {
        ciphers_.clear();
    }
    auto cipher = ciphers_.find(key.second);
    if (cipher == ciphers_.end()) {
        cipher = ciphers_.try_emplace(key.second, frame_key(key.second, feed_.history())).first;
    }
    return cipher->second;
}

bool KeyRing::open(const Reception& reception, Label& label, Lineage ours, Bytes& body) {
    const auto opening = std::ranges::find_if(feed_.keys(), [&](const MeshKeys::value_type& key) {
        return cipher_of(key).open(reception.frame, label, body);
    });
    if (opening == feed_.keys().end()) {
        return false;
    }
    const bool has_whole_tag = !label.origin.badge || label.origin.badge->is_of(ours);
    if (opening != feed_.keys().begin() && has_whole_tag) {
        feed_.hear_key(reception.started, opening->first);
    }
    return true;
}

}  // namespace emberline
