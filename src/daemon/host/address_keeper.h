#pragma once

#include <thread>

#include "daemon/client/address_file.h"

namespace emberline {

// Keeps the file by which clients find a node, for as long as it lives. If the card is full, it goes on
// trying on a thread of its own, since a write may take seconds.
class AddressKeeper {
public:
    AddressKeeper(std::filesystem::path data, NodeId node, NodeAddress address);
    ~AddressKeeper();
    AddressKeeper(const AddressKeeper&) = delete;
    AddressKeeper& operator=(const AddressKeeper&) = delete;

private:
    void keep_trying(const std::stop_token& stop) const;

    std::filesystem::path data_;
    NodeId node_;
    NodeAddress address_;
    std::jthread writer_;
};

}  // namespace emberline
