// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.0;

/// The part of USDC on Base mainnet that payments use, with an open mint and an open blocklist.
contract Usdc {
    event Transfer(address indexed from, address indexed to, uint256 value);
    event AuthorizationUsed(address indexed authorizer, bytes32 indexed nonce);

    mapping(address => uint256) public balanceOf;
    mapping(address => mapping(bytes32 => bool)) public authorizationState;
    mapping(address => bool) private isBlocked;

    function setBalance(address owner, uint256 balance) external {
        uint256 previous = balanceOf[owner];
        balanceOf[owner] = balance;
        if (balance >= previous) emit Transfer(address(0), owner, balance - previous);
        else emit Transfer(owner, address(0), previous - balance);
    }

    function blockAccount(address owner) external {
        isBlocked[owner] = true;
    }

    function transfer(address to, uint256 value) external returns (bool) {
        moveFunds(msg.sender, to, value);
        return true;
    }

    function transferWithAuthorization(
        address from, address to, uint256 value, uint256 validAfter, uint256 validBefore, bytes32 nonce, uint8 v, bytes32 r, bytes32 s
    ) external {
        require(validAfter < block.timestamp && block.timestamp < validBefore, "outside the validity period");
        require(!authorizationState[from][nonce], "the nonce is used");
        bytes32 message = keccak256(abi.encode(
            keccak256("TransferWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"),
            from, to, value, validAfter, validBefore, nonce
        ));
        require(ecrecover(hashTypedData(message), v, r, s) == from, "invalid signature");
        authorizationState[from][nonce] = true;
        emit AuthorizationUsed(from, nonce);
        moveFunds(from, to, value);
    }

    function hashTypedData(bytes32 message) private view returns (bytes32) {
        bytes32 domain = keccak256(abi.encode(
            keccak256("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"),
            keccak256("USD Coin"), keccak256("2"), block.chainid, address(this)
        ));
        return keccak256(abi.encodePacked(hex"1901", domain, message));
    }

    function moveFunds(address from, address to, uint256 value) private {
        require(!isBlocked[from] && !isBlocked[to], "the account is blocked");
        require(balanceOf[from] >= value, "the value exceeds the balance");
        balanceOf[from] -= value;
        balanceOf[to] += value;
        emit Transfer(from, to, value);
    }
}
