# A boot sector that prints a function's result, "1", on the debug console. After a key press, it
# changes that function to return "2", and prints the result again.
        .code16
        .set FUNCTION, 0x9000
        xor %ax, %ax
        mov %ax, %ds
        movl $0xc331b0, FUNCTION        # mov $'1', %al; ret
        call FUNCTION
        out %al, $0xe9
        xor %ah, %ah
        int $0x16
        incb FUNCTION + 1
        call FUNCTION
        out %al, $0xe9
        cli
        hlt

        .org 510
        .word 0xaa55
